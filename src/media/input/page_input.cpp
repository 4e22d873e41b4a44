#include "media/input/page_input.h"

#include <random>

#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kReceiptPeriod = 50ms;
constexpr int kOpusRate = 48'000;

}  // namespace

PageInput::PageInput() : id_(std::random_device()()) {}

Owned<AVFormatContext> PageInput::make_context() {
  Owned<AVFormatContext> context(avformat_alloc_context());
  context->iformat = av_find_input_format("data");
  for (const AVCodecID codec : {AV_CODEC_ID_AV1, AV_CODEC_ID_OPUS}) {
    AVStream& stream = *avformat_new_stream(context.get(), nullptr);
    stream.time_base = {1, 1000};
    stream.codecpar->codec_id = codec;
    stream.codecpar->codec_type = avcodec_get_type(codec);
  }
  AVCodecParameters& sound = *context->streams[1]->codecpar;
  sound.sample_rate = kOpusRate;
  av_channel_layout_default(&sound.ch_layout, 1);
  return context;
}

// Receipts overtake each other, so a page believes only each encoder's highest. This one becomes a newcomer.
void PageInput::ask_for_key() {
  if (joiner_.picture() == 0) return;
  joiner_.await_key();
  id_ = std::random_device()();
}

int PageInput::read(ByteFeed& call, AVPacket& packet) {
  if (const Instant now = monotonic_now(); now >= next_receipt_at_) {
    next_receipt_at_ = now + kReceiptPeriod;
    call.reply(wire::write(PageReceipt{id_, joiner_.picture()}).view());
  }
  std::optional<PageJoiner::Packet> next;
  while (!(next = joiner_.take())) {
    if (monotonic_now() >= next_receipt_at_) return AVERROR(EAGAIN);
    std::array<std::uint8_t, kLargestSrtMessage> message;  // NOLINT(*-member-init)
    const int bytes = call.read(message);
    if (bytes < 0) return bytes;
    joiner_.put(ByteView(message).first(static_cast<std::size_t>(bytes)));
  }
  if (const int made = av_new_packet(&packet, static_cast<int>(next->bytes.size())); made < 0) return made;
  std::ranges::copy(next->bytes, packet.data);
  packet.stream_index = next->is_sound ? 1 : 0;
  packet.pts = packet.dts = next->stamp_ms;
  packet.flags = next->is_key ? AV_PKT_FLAG_KEY : 0;
  return 0;
}

}  // namespace holdfast::inline media
