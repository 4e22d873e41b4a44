#include "transport/rtmp/rtmp_remuxer.h"
#include "transport/rtmp/rtmp_session.h"

// What a caller sends after the handshake.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  using namespace holdfast;
  RtmpSession session;
  RtmpRemuxer remuxer;
  session.put(Bytes(3073, 3));
  Instant now{1h};
  for (BigEndianReader in({data, size}); !in.rest().empty(); now += 50ms) {
    session.put(in.bytes(std::min<std::size_t>(in.rest().size(), 37)));
    while (const auto message = session.take()) remuxer.put(now, *message);
    remuxer.take(now);
    if (session.target()) session.accept();
  }
  return 0;
} catch (const holdfast::CallError&) {
  return 0;
}
