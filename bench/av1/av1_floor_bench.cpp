// Replays a clip as a dense lecture that is lent nothing: through the core's planner and window, and the
// codec. floor.py makes the clips and sums up what this prints, which is a line for each capture. The luma of
// those that are named is saved as NUMBER.pgm in the current folder. Usage: av1_floor_bench CLIP ORIGINAL
// GUARANTEED_MBPS [CAPTURE...]

#include <fstream>
#include <set>

#include "clip.h"
#include "core/encoder/production/window.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/aom_decoder.h"
#include "media/av1/fit_picture.h"
#include "media/av1/frame_coder.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/scroll_denoiser.h"

namespace holdfast {
namespace {

void save(const Picture& picture, int number) {
  std::ofstream file(std::to_string(number) + ".pgm", std::ios::binary);
  file << "P5 " << picture.width(0) << " " << picture.height(0) << " 255\n";
  const ByteView luma = picture.bytes().first(picture.bytes().size() / 3 * 2);
  std::ranges::copy(luma, std::ostreambuf_iterator(file));
}

// Its bytes, those of a plain lossless key, and the CPU that it takes to make and to decode.
void print_join(JoinKeyCoder& join_keys, const Spine& spine) {
  const Stopwatch making;
  const Bytes key = join_keys.encode(spine).value();
  const double making_ms = making.cpu_ms();
  const Stopwatch decoding;
  Dav1dDecoder().show(key);
  const double decoding_ms = decoding.cpu_ms();
  const Bytes lossless =
      join_keys.encode({.decoded = spine.decoded, .stream_size = spine.stream_size}).value();
  std::printf("%zu %zu %.0f %.0f\n", key.size(), lossless.size(), making_ms, decoding_ms);
}

void replay(Clip& clip, Clip& originals, Rate rate, const std::set<int>& saved) {
  const Duration playout = dense_playout(rate.guaranteed_mbps);
  FrameCoder coder(rate.max_mbps, playout);
  JoinKeyCoder join_keys;
  Window window(rate, playout, kCapturesPerSecond, kLongAgo);
  Planning planning;
  Dav1dDecoder viewer;
  AomDecoder reference_decoder;
  SharedPicture before;
  SharedPicture shown;
  std::puts(
      "capture spine room bytes width decibels ms cpu_ms decode_ms join_bytes lossless_bytes join_ms "
      "join_decode_ms");
  for (int number = 0; const SharedPicture input = clip.next(); ++number) {
    const auto [picture, change_bytes, motion] = take_step(before, input);
    const Instant now{kCapturePeriod * number};
    EncodeRequest request = planning.next({.id = FrameId{static_cast<std::uint64_t>(number) + 1},
                                           .change_bytes = change_bytes,
                                           .needs_key = !before,
                                           .wants_spine = now >= coder.next_part_at()});
    before = picture;
    request.room = window.room(now);
    const Stopwatch coding;
    const Bytes payload = coder.encode(now, picture, request, change_bytes).value();
    const std::pair times{coding.ms(), coding.cpu_ms()};
    planning.on_made(payload.size());
    const Stopwatch decoding;
    if (!payload.empty()) {
      window.on_made({.id = request.id, .kind = request.kind}, now, payload.size());
      shown = std::make_shared<Picture>(viewer.decode(payload).value());
    }
    const double decode_ms = decoding.ms();
    if (!payload.empty() && reference_decoder.decode(payload) != *shown)
      throw std::runtime_error("the two decoders differ at capture " + std::to_string(number));
    const SharedPicture seen = shown->size() == input->size() ? shown : fit_picture(*shown, input->size());
    if (saved.contains(number)) save(*seen, number);
    std::printf("%d %d %u %zu %d %.2f %.1f %.1f %.1f ", number, request.kind == FrameKind::kInner ? 0 : 1,
                request.room.value_or(FrameRoom{}).bytes, payload.size(), shown->width(0),
                compare(*originals.next(), *seen).whole, times.first, times.second, decode_ms);
    const bool is_joined = number % (2 * kCapturesPerSecond) == kCapturesPerSecond;
    is_joined ? print_join(join_keys, coder.spine()) : static_cast<void>(std::puts("0 0 0 0"));
  }
}

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) try {
  if (count < 4) {
    std::fputs("usage: av1_floor_bench CLIP ORIGINAL GUARANTEED_MBPS [CAPTURE...]\n", stderr);
    return 2;
  }
  holdfast::Clip clip(arguments[1]);
  holdfast::Clip originals(arguments[2]);
  std::set<int> saved;
  for (int at = 4; at < count; ++at) saved.insert(std::stoi(arguments[at]));
  holdfast::replay(clip, originals, {holdfast::kLeastDefaultMbps, std::stod(arguments[3])}, saved);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
