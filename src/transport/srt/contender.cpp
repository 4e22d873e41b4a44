#include "transport/srt/contender.h"

#include <tuple>

#include "transport/srt/copy_name.h"

namespace holdfast::inline transport {
namespace {

// A call may be so much older than its name says.
constexpr Duration kLongestDial = 5s;

}  // namespace

Contender::Contender(const Address& peer, std::string_view stream_id, Instant now)
    : label(format_ip(peer)),
      kind(kind_of_call(stream_id)),
      called_at(now),
      presenter_(format_ip(kind.backs.value_or(peer))) {
  const std::optional<Address> presenter = presenter_of_copy(stream_id);
  if (!presenter) return;
  presenter_ = format_ip(*presenter);
  label = presenter_ + " through " + label;
  copy_name = without_start(stream_id);
  const CallStart start = start_of_copy(stream_id);
  called_at -= start.age_of_call;
  if (start.backlog) backlog_since = now - kLongestCopyDial - *start.backlog;
  own_wall_us_ = start.wall_us;
  place_ = {start.wall_us, now - start.age - kLongestDial, now - start.age};
}

bool Contender::goes_before(const Contender& other) const {
  // Whoever has the lecture's own key was given it to present with.
  if (kind.is_room != other.kind.is_room) return other.kind.is_room;
  if (takes_over_from(other)) return true;
  if (other.takes_over_from(*this) || place_.wall_us == 0) return false;
  // The ages keep a copier whose clock is behind from putting its newcomers first.
  return std::tie(place_.wall_us, own_wall_us_) < std::tie(other.place_.wall_us, other.own_wall_us_) &&
         place_.earliest < other.place_.latest;
}

// The button was meant for whoever was on when it was pressed.
bool Contender::takes_over_from(const Contender& other) const {
  return kind.claim % 2 == 1 && kind.claim > std::max(other.kind.claim, other.place_.wall_us / 1000);
}

bool Contender::is_of_one_hall_with(const Contender& other) const {
  if (kind.is_room || other.kind.is_room) return kind.is_room == other.kind.is_room;
  return presenter_ == other.presenter_ && !kind.is_page() && !other.kind.is_page();
}

void Contender::take_place(std::uint64_t wall_us, std::uint64_t kept_wall_us) {
  own_wall_us_ = kept_wall_us == 0 ? wall_us : std::min(wall_us, kept_wall_us);
  const Instant began_at = called_at - Duration(wall_us - own_wall_us_);
  place_ = {own_wall_us_, began_at, began_at};
}

void Contender::succeed(const Contender& former) {
  if (copy_name == former.copy_name) called_at = std::min(called_at, former.called_at);
  const bool is_same = kind.is_page() && kind == former.kind;
  if (is_same && former.place_.wall_us != 0 && former.place_.wall_us < place_.wall_us) place_ = former.place_;
}

}  // namespace holdfast::inline transport
