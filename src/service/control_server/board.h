#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "control/bulletin/bulletin_changes.h"
#include "control/bulletin/control_key.h"
#include "control/steering/host_roll.h"
#include "service/server/whereabouts.h"

namespace holdfast::inline service {

// The campus as one control host sees it at one moment.
struct CampusView {
  std::shared_ptr<const Bulletin> bulletin = std::make_shared<Bulletin>();
  // From an hour ago until a day ahead, in no order.
  std::shared_ptr<const std::vector<BookedLecture>> bookings = std::make_shared<std::vector<BookedLecture>>();
  std::map<LectureId, std::string> faults;  // of open lectures that lack a host
  std::string database_fault;
  bool are_standbys_behind = false;  // those of its database
  std::string copy_fault;
  std::map<std::size_t, std::string> feed_faults;  // by their places in control.calendars
  std::uint64_t secret_lent_in = 0;  // the first revision seen with this Bulletin::secret_lent_from
  bool steers = false;               // and no other control host does
  HeardHosts hosts;
  sys_seconds now;  // the campus's time
};

// What a control host's threads share. Nothing here waits for the database, so hosts are heard and served
// while that is down. Thread-safe.
class Board {
 public:
  struct Posted {
    std::uint64_t revision = 0;
    std::shared_ptr<const std::string> signed_bulletin;
    std::shared_ptr<const BulletinChanges> changes = std::make_shared<BulletinChanges>();
    std::uint64_t revoked = 0;   // as in a HostReport
    Instant read_at = kLongAgo;  // when the database last had none newer
    // The campus's time when the monotonic clock began, once enough hosts have been heard to know it.
    std::optional<std::chrono::sys_time<Duration>> campus_origin;
    bool is_time_agreed = false;  // or else it errs on the early side
  };

  // A secret that `is_lent` seals the inputs only once the bulletin says so.
  Board(const ControlKey& key, std::string input_secret, bool is_lent = false);

  [[nodiscard]] bool lends_secret() const { return is_secret_lent_; }

  // Nothing if it would be one host too many.
  std::optional<Posted> hear(HostReport report, const Address& sender = {},
                             const Whereabouts& whereabouts = {});
  // As the campus's time would be now, if no clock had leapt while this control host was down.
  void expect_time(sys_seconds time);
  // All of it but the hosts and the time. From one thread only.
  void post(CampusView view);
  void note_standbys(bool are_behind) { are_standbys_behind_ = are_behind; }
  void note_copy_fault(std::string fault);
  void note_feed_fault(std::size_t index, const std::string& fault);
  [[nodiscard]] bool steers() const;
  // When the oldest sign-in came that has been answered and is not stored yet, or kNever.
  void note_unstored_since(Instant time) { unstored_since_ = time; }
  [[nodiscard]] Instant unstored_since() const { return unstored_since_; }
  [[nodiscard]] CampusView view() const;
  // These two are as in a view, and cost the same with any number of hosts.
  [[nodiscard]] std::shared_ptr<const Bulletin> bulletin() const;
  [[nodiscard]] sys_seconds time() const;
  // Most machines have been heard to have the time that `view` gives.
  [[nodiscard]] bool is_time_agreed() const;
  [[nodiscard]] const std::string& machine() const { return machine_; }
  // Nothing while it is too soon to act on them.
  [[nodiscard]] std::optional<HeardHosts> hosts_to_steer(const Bulletin& bulletin) const;

 private:
  const ControlKey key_;
  const std::string input_secret_;
  const bool is_secret_lent_;
  const std::string machine_;
  std::atomic<bool> are_standbys_behind_ = false;
  std::atomic<Instant> unstored_since_ = kNever;
  mutable std::mutex mutex_;
  HostRoll roll_;
  CampusView view_;
  std::string copy_fault_;
  std::map<std::size_t, std::string> feed_faults_;
  Posted posted_;
  mutable std::pair<Instant, sys_seconds> last_time_{kLongAgo, {}};
};

}  // namespace holdfast::inline service
