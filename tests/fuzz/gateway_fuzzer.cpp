#include "service/ingest/lecture_feed.h"
#include "service/ingest/mediamtx.h"
#include "transport/srt/copy_name.h"

// Whoever calls MediaMTX chooses the path, the query and the credentials in this. Whoever calls by SRT
// chooses the stream id.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  holdfast::read_gateway_request(text);
  holdfast::parse_called_name(text);
  holdfast::kind_of_call(text);
  return 0;
}
