#include "transport/rtmp/rtmp_remuxer.h"

namespace holdfast::inline transport {

void RtmpRemuxer::put(Instant now, const RtmpMessage& message) {
  std::optional<TsFrame> frame = message.type == RtmpMessage::Type::kSound
                                     ? sound_.unpack(message.body)
                                     : pictures_.unpack(now, message.body);
  if (frame) writer_.put(now, *std::move(frame), message.stamp_ms * 1ms);
}

}  // namespace holdfast::inline transport
