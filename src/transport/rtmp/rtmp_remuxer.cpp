#include "transport/rtmp/rtmp_remuxer.h"

namespace holdfast::inline transport {

void RtmpRemuxer::put(Instant now, const RtmpMessage& message) {
  std::optional<TsFrame> frame = message.type == RtmpMessage::Type::kSound
                                     ? sound_.unpack(message.body)
                                     : pictures_.unpack(now, message.body);
  first_at_ = std::min(first_at_, now);
  has_picture_ = has_picture_ || (frame && !frame->is_sound);
  if (!has_picture_ && now - first_at_ > kLongestSoundBeforeAPicture) throw RtmpError("it sends no picture");
  if (frame) writer_.put(now, *std::move(frame), message.stamp_ms * 1ms);
}

}  // namespace holdfast::inline transport
