#include "media/replay/packet_coder.h"

#include <array>
#include <stdexcept>

namespace holdfast::inline media {

void require_success(int result, const std::string& failure) {
  if (result >= 0) return;
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  throw std::runtime_error(failure + ": " + av_make_error_string(text.data(), text.size(), result));
}

PacketCoder::PacketCoder(const std::string& name,
                         const std::vector<std::pair<std::string, std::string>>& options,
                         const std::function<void(AVCodecContext&)>& describe)
    : context_(avcodec_alloc_context3(avcodec_find_encoder_by_name(name.c_str()))) {
  context_->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  describe(*context_);
  require_success(avcodec_open2(context_.get(), nullptr, Options(options).get()), "cannot start " + name);
}

Packets PacketCoder::code(const AVFrame* frame) {
  require_success(avcodec_send_frame(context_.get(), frame), "cannot encode");
  Packets packets;
  do packets.emplace_back(av_packet_alloc());
  while (avcodec_receive_packet(context_.get(), packets.back().get()) == 0);
  packets.pop_back();
  return packets;
}

}  // namespace holdfast::inline media
