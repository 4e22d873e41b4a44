#include "service/control_server/board.h"

#include <boost/asio/ip/host_name.hpp>

#include "control/steering/campus_time.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

bool is_own(const Address& address) {
  return is_loopback(address) || source_toward(address).value_or(Address{}).ip == address.ip;
}

// What tells a machine from this one, whose name it has. Clones of one snapshot share a boot, and containers
// on two machines may share an address. It is empty for this machine, and for a host of 0.7.0.
std::string namesakes_mark(const Whereabouts& whereabouts) {
  const auto address = parse_address(whereabouts.address);
  if (!address || (whereabouts.boot == own_boot() && is_own(*address))) return "";
  return '@' + format_ip(*address);
}

}  // namespace

Board::Board(const ControlKey& key, std::string input_secret, bool is_lent)
    : key_(key),
      input_secret_(std::move(input_secret)),
      is_secret_lent_(is_lent),
      machine_(boost::asio::ip::host_name()),
      roll_(monotonic_now(), machine_) {}

std::optional<Board::Posted> Board::hear(HostReport report, const Address& sender,
                                         const Whereabouts& whereabouts) {
  if (report.offer.machine == machine_) report.offer.machine += namesakes_mark(whereabouts);
  const std::string origin = is_own(sender) ? machine_ : format_ip(sender);
  const std::scoped_lock lock(mutex_);
  return roll_.hear(monotonic_now(), std::move(report), origin) ? std::optional(posted_) : std::nullopt;
}

void Board::expect_time(sys_seconds time) {
  const std::scoped_lock lock(mutex_);
  roll_.expect_time(monotonic_now(), time);
}

void Board::post(CampusView view) {
  Posted posted = posted_;
  const bool is_lent_anew = view.bulletin->secret_lent_from != view_.bulletin->secret_lent_from;
  view.secret_lent_in = is_lent_anew ? view.bulletin->revision : view_.secret_lent_in;
  if (view.bulletin != view_.bulletin) {
    const bool seals = !is_secret_lent_ || view.bulletin->secret_lent_from != sys_seconds{};
    const auto text =
        std::make_shared<std::string>(sign_bulletin(*view.bulletin, key_, seals ? input_secret_ : ""));
    const auto changes = std::make_shared<BulletinChanges>(*posted.changes);
    if (posted.signed_bulletin) changes->add(*posted.signed_bulletin, *text);
    posted = {view.bulletin->revision, text, changes, view.bulletin->revocations.newest_stamp()};
  }
  if (view.database_fault.empty()) posted.read_at = monotonic_now();
  const std::scoped_lock lock(mutex_);
  // A bulletin goes out with the time by which it was made, though it may list hosts that are hardly heard
  // yet.
  const Instant now = monotonic_now();
  if (roll_.knows_enough(now, *view_.bulletin) || roll_.knows_enough(now, *view.bulletin)) {
    const auto own = std::chrono::floor<Duration>(std::chrono::system_clock::now());
    const HeardHosts hosts = roll_.hosts(now, *view.bulletin);
    const auto time = campus_clock(own, hosts, machine_);
    posted.campus_origin = time - now.time_since_epoch();
    posted.is_time_agreed = do_most_machines_have(time, own, hosts, machine_);
  }
  posted_ = std::move(posted);
  roll_.note_posted(posted_.revision);
  std::swap(view_, view);
}

void Board::note_copy_fault(std::string fault) {
  const std::scoped_lock lock(mutex_);
  copy_fault_ = std::move(fault);
}

void Board::note_feed_fault(std::size_t index, const std::string& fault) {
  const std::scoped_lock lock(mutex_);
  feed_faults_.erase(index);
  if (!fault.empty()) feed_faults_[index] = fault;
}

bool Board::steers() const {
  const std::scoped_lock lock(mutex_);
  return view_.steers;
}

CampusView Board::view() const {
  const std::scoped_lock lock(mutex_);
  CampusView view = view_;
  view.copy_fault = copy_fault_;
  view.feed_faults = feed_faults_;
  view.are_standbys_behind = are_standbys_behind_;
  view.hosts = roll_.hosts(monotonic_now(), *view.bulletin);
  view.now =
      campus_time(std::chrono::floor<Duration>(std::chrono::system_clock::now()), view.hosts, machine_);
  last_time_ = {monotonic_now(), view.now};
  return view;
}

std::shared_ptr<const Bulletin> Board::bulletin() const {
  const std::scoped_lock lock(mutex_);
  return view_.bulletin;
}

sys_seconds Board::time() const {
  constexpr Duration kTimeLasts = 100ms;
  if (const std::scoped_lock lock(mutex_); last_time_.first > monotonic_now() - kTimeLasts)
    return last_time_.second;
  return view().now;
}

bool Board::is_time_agreed() const {
  const HeardHosts hosts = view().hosts;
  const auto own = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  return do_most_machines_have(campus_clock(own, hosts, machine_), own, hosts, machine_);
}

std::optional<HeardHosts> Board::hosts_to_steer(const Bulletin& bulletin) const {
  const std::scoped_lock lock(mutex_);
  const Instant now = monotonic_now();
  return roll_.knows_enough(now, bulletin) ? std::optional(roll_.hosts(now, bulletin)) : std::nullopt;
}

}  // namespace holdfast::inline service
