#include "control/carriage/carriage.h"

#include "core/fleet/envelope.h"

namespace holdfast::inline control {
namespace {

constexpr Duration kReserveStays = 1min;
constexpr std::size_t kRelaysOfAViewer = 3;
constexpr Duration kReserveCallPeriod = 1s;

// From a relay whose viewers lack relays with room, to each reserve.
struct ReserveCall {
  static constexpr std::uint8_t kType = 54;

  static void fields(auto& /*io*/, auto& /*self*/) {}
};

}  // namespace

std::vector<ListedContact> contacts_in(const Bulletin& bulletin) {
  std::vector<ListedContact> contacts;
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == HostKind::kRelay && host.offer.max_viewers > 0)
      contacts.push_back({RelayId{id.number}, host.offer.site, host.offer.contact});
  }
  return contacts;
}

bool Carriage::is_call(ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && wire::is_one_of<ReserveCall>(envelope->message);
}

void Carriage::follow(const OpenLecture& lecture, const Bulletin& bulletin) {
  planned_ = lecture.plan;
  until_ = lecture.booking.until;
  is_lit_ = lecture.is_lit();
  reserves_.clear();
  for (const RelayId reserve : planned_.reserves) {
    const auto listed = bulletin.hosts.find(host_of(reserve));
    if (listed != bulletin.hosts.end() && reserve != self_) reserves_.push_back(listed->second.offer.address);
  }
}

// A reserve that is called joins the lecture's map, from which viewers learn of it as of any relay.
void Carriage::keep_house(Instant now, const RelayStatus& status, ServerPort& port) {
  if (status.connections > 0) wanted_at_ = now;
  const std::size_t with_room = status.other_relays.size() + (status.own.free_seats > 0 ? 1 : 0);
  if (!status.attached || status.connections == 0 || with_room >= kRelaysOfAViewer) {
    call_reserves_at_ = now + kReserveCallPeriod;
  } else if (now >= call_reserves_at_) {
    call_reserves_at_ = now + kReserveCallPeriod;
    for (const Address& reserve : reserves_) send_message(port, reserve, {}, ReserveCall{});
  }
}

LecturePlan Carriage::plan(Instant now) const {
  LecturePlan plan = planned_;
  const bool is_reserve = std::ranges::count(plan.reserves, self_) > 0;
  if (std::max(posted_at_, is_reserve ? wanted_at_ : kLongAgo) > now - kReserveStays &&
      std::ranges::count(plan.relays, self_, &PlannedRelay::id) == 0) {
    plan.relays.push_back({self_});
    if (!is_reserve) plan.booked_seats = 0;
  }
  return plan;
}

bool Carriage::has_run_out(sys_seconds wall, SourceState source, Duration control_silence) const {
  return wall >= until_ && source == SourceState::kEnded && control_silence >= 2 * kHostReportPeriod;
}

}  // namespace holdfast::inline control
