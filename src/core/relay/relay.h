#pragma once

#include <cmath>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/base/load.h"
#include "core/fleet/recording_state.h"
#include "core/relay/membership/census.h"
#include "core/relay/relay_host.h"
#include "core/wire/frame.h"
#include "core/wire/slot_news.h"
#include "core/wire/votes.h"

namespace holdfast::inline core {

struct LastFrames;

class HostLink;
class Ledger;
class LinkGauge;
class VoteNote;
class WorkerPort;
struct ToTrunk;

// One of the threads of a host. The first has the trunks.
using WorkerIndex = std::uint32_t;

struct ListedContact {
  RelayId id{};
  std::string site;
  std::string contact;
};

struct RelayConfig {
  std::uint64_t seed = 0;  // must differ at each start
  RelayId id{};
  std::string stream = "lecture";
  LectureId lecture{};
  std::string site;     // at most kMaxNameBytes
  std::string contact;  // how viewers reach this relay; opaque to the cores, at most kMaxContactBytes
  std::vector<Address> encoders;  // one or two
  // Who holds each of their slots, as known from the last lecture or from a plan. It may be empty.
  std::vector<wire::Appointment> appointed;
  std::vector<ListedContact> listed;  // the fleet's relays, which it names to viewers while it is cut off
  std::uint32_t max_viewers = 1000;
  double egress_mbps = 10000;
  std::string fleet_secret;  // signs seat passes
  // Dates them, since no other clock outlasts an epoch.
  std::function<Duration()> unix_time = [] { return Duration{}; };
  // On a host of several lectures, the limits above and the CPU's budget are the whole host's, and this
  // shares them out.
  std::shared_ptr<Ledger> ledger;
  std::shared_ptr<LinkGauge> link_gauge;
  std::shared_ptr<HostLink> link;
  std::uint32_t booked_seats = 0;     // no other lecture's newcomer takes them
  std::uint32_t booked_in_fleet = 0;  // of which those are this relay's even part
  std::uint32_t planned_kbps = 0;     // the stream's cap, if a plan gives it
  std::uint32_t planned_guaranteed_kbps = 0;
  std::uint32_t most_seats = UINT32_MAX;
  VoteNote* vote_note = nullptr;
};

struct CpuBudget {
  std::uint32_t seats = UINT32_MAX;            // with the stream at its cap
  std::uint8_t deepest_level = kDeepestLevel;  // of the frames that there is time to send now
  double busy = 0;  // the share of its time that the relay's thread works or waits for a core
  std::uint32_t seats_for_now = UINT32_MAX;  // newcomers beyond these wait for the next measurement
  // Of the stream that those seats are counted for. With no cap, they hold for any.
  double stream_cap_mbps = 0;
  bool has_sound = false;
  std::uint32_t seats_lost_to_trunks = 0;  // which a thread with none would have too

  // The same CPU, counted in the seats of another stream.
  [[nodiscard]] CpuBudget at_cap(double mbps) const;
};

// What one thread's budget is measured against.
struct ThreadLoad {
  std::uint32_t seated = 0;
  std::uint64_t sent_bytes = 0;  // to viewers, so far
  double stream_cap_mbps = 0;    // of the mean seat
  bool has_sound = false;
  std::uint32_t trunks = 0;

  void add(const ThreadLoad& lecture) {
    seated += lecture.seated;
    stream_cap_mbps =
        seated == 0 ? std::max(stream_cap_mbps, lecture.stream_cap_mbps)
                    : std::lerp(stream_cap_mbps, lecture.stream_cap_mbps, 1.0 * lecture.seated / seated);
    has_sound = has_sound || lecture.has_sound;
  }
};

// The keys that viewers wait for.
struct KeyQueue {
  std::uint32_t keys = 0;        // of any kind, in a dense lecture
  double owed = 0;               // by a lost relay's viewers, less the parts that have arrived
  std::uint32_t movable = 0;     // those of them who could as well fetch theirs elsewhere
  Instant waited_at = kLongAgo;  // when one last found no room on the link
};

struct RelayStatus {
  bool attached = false;  // has a session, and has heard its parent lately
  bool starved = false;   // nothing of the leading encoder reaches it by any path
  bool has_spare_parent = false;
  bool draining = false;
  bool awaits_permit = false;  // the other relays lack the seats for its viewers, so it still serves as usual
  bool drained = false;        // and nobody would lose anything if it stopped now
  std::optional<RefusalReason> rejection;  // why the root will not have it
  RelayId parent = kRoot;
  Address parent_address;
  SourceState source{};
  Duration common_age{};
  Capacity capacity;                     // what the host's other lectures leave
  Capacity host_capacity;                // for the viewers of all its lectures, mixed as they are
  std::uint32_t held_seats = 0;          // of its free ones, those that no newcomer may take
  std::optional<double> slow_link_mbps;  // what its link carries, if that is less than it was told
  bool may_be_viewers_link = false;      // that figure may be of a link that all its viewers share
  Load own;
  Load fleet;
  Census census;
  double uplink_loss = 0;            // of packets from its parent
  double delivery = 1;               // the share of the frames that its leader owes which come in time
  std::uint32_t failed_parents = 0;  // times that it left a parent which had stopped counting it
  std::uint32_t children = 0;
  std::uint32_t connections = 0;
  std::uint32_t only_counted = 0;  // members that another relay feeds
  bool owes_release = false;       // to a viewer that it has let go
  double stream_cap_mbps = 0;      // zero until the root has told it
  std::uint64_t stream_bytes = 0;  // of all frames received
  std::uint64_t redirects = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t repair_bytes = 0;
  std::uint64_t dropped_connections = 0;  // malformed, flooding, or past the cap on unseated ones
  std::vector<std::string> other_relays;  // contacts of a few that have room
};

class Trunk;

// One lecture's relay, with no I/O. Give it any number of inputs, then call poll(). It belongs to one thread.
class Relay {
 public:
  Relay(Instant now, const RelayConfig& config, RelayHost& host, Recorder& recorder,
        WorkerPort* workers = nullptr);
  ~Relay();

  void on_server_message(Instant now, const Address& from, ByteView message);
  void on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier);
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_viewer_closed(Instant now, ConnectionId connection);
  // For a section on another worker, whose viewers do not come through those three.
  void open_section(WorkerIndex worker);
  void on_section_message(Instant now, WorkerIndex worker, ToTrunk message);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);

  // What the CPU can carry, by the driver's measure. Lowering it evicts nobody. Of several workers,
  // this one may have time for fewer frames than the budget says.
  void set_cpu_budget(CpuBudget budget, std::uint8_t own_deepest_level = kDeepestLevel);
  // From a newer plan.
  void set_booked_seats(std::uint32_t here, std::uint32_t in_fleet);
  void set_recording(RecordingState state);
  // Its viewers are told, so that their pages need not ask.
  void set_recording_sign(bool is_lit);
  void set_voters(const wire::VoterRound& planned);
  [[nodiscard]] ThreadLoad own_load() const;
  // After their names have been resolved again.
  void set_encoders(const std::vector<Address>& named);
  // Where the fleet has them, which in a move need not be what their names mean here.
  [[nodiscard]] const std::vector<Address>& encoders() const;
  [[nodiscard]] std::vector<wire::Appointment> appointed() const;
  // For each of those, the host that is getting ready to replace it, or none.
  [[nodiscard]] std::vector<Address> successors(Instant now) const;
  // The fleet ports of some other relays, which it asks if no encoder answers after its start.
  void set_listed_relays(std::vector<Address> relays);
  // After a certificate rotates.
  void set_contact(std::string contact);
  // While it is not, as when its certificate has expired, the fleet counts none of its seats and sends nobody
  // to it. It still admits whoever gets through.
  void set_reachable(bool is_reachable);
  // Hands child relays over, and asks the root for a permit. Once it has one, or `timeout` is near, it admits
  // nobody more and hands its viewers over. status() says when that is done.
  void drain(Instant now, Duration timeout = {});
  void call_off_drain(Instant now);

  [[nodiscard]] RelayStatus status(Instant now) const;

  // For what travels beside the stream, as captions do.
  [[nodiscard]] std::vector<Address> children() const;
  // Null if it has fed no recorder.
  [[nodiscard]] std::unique_ptr<LastFrames> last_frames(Instant now) const;
  [[nodiscard]] std::vector<ConnectionId> seats() const;
  // The visits on this thread that would end if it stopped now.
  [[nodiscard]] std::vector<Visit> open_visits(Instant now) const;
  // Ends those, just before it goes from a host that stays.
  void end_visits(Instant now) const;
  [[nodiscard]] std::pair<Epoch, SourceTime> source_time(Instant now) const;
  // Outside any session. The relay then sends that much less of its own, so the caller must keep to a few a
  // second.
  void send_upward(Instant now, const Address& to, ByteView message);

 private:
  std::unique_ptr<Trunk> trunk_;
};

}  // namespace holdfast::inline core
