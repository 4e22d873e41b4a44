#include "service/ingest/lecture_feed.h"
#include "transport/srt/copy_name.h"
#include "transport/ts/ts_watch.h"
#include "transport/whip/rtp_remuxer.h"
#include "transport/whip/stun.h"

namespace holdfast {
namespace {

// Each packet follows its size and the milliseconds since the last.
void play_rtp(ByteView bytes, bool is_h265) {
  Instant now{1h};
  RtpRemuxer remuxer(
      now, {.tracks = {{.kind = "video", .payload_type = 0, .is_h265 = is_h265, .count_extension = 1},
                       {.kind = "audio", .payload_type = 1}}});
  while (bytes.size() >= 2) {
    const ByteView packet = bytes.subspan(2, std::min<std::size_t>(bytes[0], bytes.size() - 2));
    now += bytes[1] * 1ms;
    bytes = bytes.subspan(2 + packet.size());
    remuxer.put(now, packet);
    remuxer.put_report(now, packet);
    remuxer.take(now);
    remuxer.take_reports(now);
  }
}

}  // namespace
}  // namespace holdfast

// What a caller chooses: SRT's stream id, a room's stream, and WHIP's offer, checks and packets.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  holdfast::parse_called_name(text);
  holdfast::kind_of_call(text);
  if (const auto offer = holdfast::read_offer(text)) holdfast::write_answer(*offer, {});
  if (const auto check = holdfast::IceCheck::read({data, size})) std::ignore = check->answer("password", {});
  for (const bool is_h265 : {false, true}) holdfast::play_rtp({data, size}, is_h265);
  holdfast::TsWatch watch;
  for (const int second : {1, 2}) watch.put(holdfast::Instant(std::chrono::seconds(second)), {data, size});
  return 0;
}
