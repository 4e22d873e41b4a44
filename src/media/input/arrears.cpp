#include "media/input/arrears.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

// Fitted to H.264 on one core. Only their ratio counts.
constexpr double kSecondsPerPixel = 0.4e-9;
constexpr double kSecondsPerByte = 70e-9;
constexpr double kMemory = 0.98;
// A pause of the process says nothing of the decoder.
constexpr double kSlowest = 8;
// A decoder may keep a key's picture back until so many more have come.
constexpr std::size_t kMostHeldBack = 3;

}  // namespace

double Arrears::guess_seconds(std::size_t bytes) const {
  return (kSecondsPerPixel * pixels_) + (kSecondsPerByte * static_cast<double>(bytes));
}

void Arrears::on_decoded(int pixels, std::size_t bytes, Duration took) {
  pixels_ = pixels;
  const double guess = guess_seconds(bytes);
  guessed_seconds_ = (kMemory * guessed_seconds_) + guess;
  taken_seconds_ = (kMemory * taken_seconds_) + std::min(to_seconds(took), kSlowest * guess);
}

void Arrears::on_fresh_start(Instant now) {
  const Instant before = std::exchange(fresh_start_at_, now);
  if (before != kLongAgo) key_spacing_ = now - before;
  is_host_full_ = false;
}

std::size_t Arrears::needless(std::span<const Packet> packets, Instant needed_from) {
  std::size_t count = 0;
  for (std::size_t at = 0; at + kMostHeldBack < packets.size(); ++at) {
    if (packets[at].is_fresh_start && packets[at].due <= needed_from) count = at;
  }
  return count;
}

bool Arrears::must_decode_first(Instant now, std::span<const Packet> packets, Instant needed_from) const {
  if (packets.empty() || packets.front().due > needed_from) return false;
  if (fresh_start_at_ < now - kLongestKeySpacing || key_spacing_ > kLongestKeySpacing) return true;
  if (is_host_full_ || std::ranges::any_of(packets.subspan(1), &Packet::is_fresh_start)) return false;
  double seconds = 0;
  for (const Packet& packet : packets) seconds += packet.due <= needed_from ? guess_seconds(packet.bytes) : 0;
  return seconds * taken_seconds_ > to_seconds(kMostOwed) * guessed_seconds_;
}

}  // namespace holdfast::inline media
