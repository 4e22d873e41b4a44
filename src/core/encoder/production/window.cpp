#include "core/encoder/production/window.h"

#include "core/base/saturating.h"

namespace holdfast::inline core {
namespace {

// By the time of so many more, the guaranteed rate has long carried a frame.
constexpr std::size_t kMostUncarried = 64;

}  // namespace

Window::Window(Rate rate, Duration playout, int fps, Instant spent_at)
    : bytes_(bytes_per_second_of(rate.guaranteed_mbps) * to_seconds(window_of(playout))),
      refill_(bytes_per_second_of(rate.guaranteed_mbps) / fps),
      newest_(spent_at),
      guaranteed_(bytes_per_second_of(rate.guaranteed_mbps), bytes_),
      cap_(bytes_per_second_of(rate.max_mbps), bytes_) {
  guaranteed_.spend(spent_at, bytes_);
}

double Window::room_with_loans(Instant captured) const {
  if (!is_rest_carried_) return guaranteed_.tokens(captured);
  double by_reports = bytes_;
  for (const Made& frame : uncarried_) by_reports -= frame.bytes;
  return std::max(guaranteed_.tokens(captured), std::min(by_reports, cap_.tokens(captured)));
}

FrameRoom Window::room(Instant captured) const {
  return {.bytes = static_cast<std::uint32_t>(std::max(room_with_loans(captured), 0.0)),
          .window = bytes(),
          .refill = static_cast<std::uint32_t>(refill_)};
}

FrameRoom Window::room_beside_key(Instant captured) const {
  FrameRoom left = room(captured);
  left.bytes =
      std::max(minus_or_zero(left.bytes, left.for_merge_key()), std::min(left.bytes, left.refill / 4));
  return left;
}

bool Window::must_key_wait(std::size_t size) const {
  const FrameRoom left = room(newest_);
  return size > left.bytes && size <= left.for_merge_key();
}

void Window::on_made(const FrameHeader& frame, Instant captured, std::size_t size) {
  captured = newest_ = std::max(captured, newest_);  // a merge key follows later captures
  const auto bytes = static_cast<double>(size);
  const double room = room_with_loans(captured);
  const double taken = is_key(frame.kind) ? std::min(bytes, room) : bytes;
  guaranteed_.spend(captured, guaranteed_.tokens(captured) - (room - taken));
  cap_.spend(captured, taken);
  if (uncarried_.size() == kMostUncarried) {
    uncarried_.pop_front();
    is_rest_carried_ = false;
  }
  uncarried_.push_back({frame.id, bytes});
}

// A frame of another leader tells nothing of its own.
void Window::on_carried(FrameId id) {
  if (std::ranges::count(uncarried_, id, &Made::id) == 0) return;
  while (!uncarried_.empty() && uncarried_.front().id <= id) uncarried_.pop_front();
  is_rest_carried_ = true;
}

}  // namespace holdfast::inline core
