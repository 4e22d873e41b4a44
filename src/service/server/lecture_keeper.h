#pragma once

#include <memory>
#include <span>

#include "control/plan/plan_exchange.h"
#include "control/plan/plan_file.h"
#include "core/fleet/lecture_port.h"
#include "service/server/side_thread.h"
#include "service/server/snapshot.h"
#include "service/settings/server_settings.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

// Knows which lecture of its stream a server carries: from its disk, and from the other servers. As a port it
// sends under that lecture's id. It goes by the machine's clock, and belongs to the loop's thread.
class LectureKeeper final : public ServerPort {
 public:
  struct Hooks {
    // Sends a message with no session to a server that is not a child.
    std::function<void(const Address& to, ByteView message)> send;
    // Those who are told at once of a new plan.
    std::function<std::vector<Address>()> dependants;
    // The lecture has ended, and plan() is that of the next.
    std::function<void()> on_ended;
  };

  struct Sorted {
    ByteView datagram;        // as a core sent it; empty if it needs no more
    bool is_foreign = false;  // it is of another stream or release, and not for the cores
  };

  // `server` tells its file from those of others on this host. No hook is called before the loop runs.
  LectureKeeper(EventLoop& loop, const ServerSettings& settings, const std::string& server, ServerPort& fleet,
                Hooks hooks);

  [[nodiscard]] const LecturePlan& plan() const { return plans_.plan(); }
  [[nodiscard]] const PlanExchange& plans() const { return plans_; }
  // From any thread.
  [[nodiscard]] LecturePlan published() const { return published_.get(); }

  void send_to_server(const Address& to, ByteView head, ByteView body) override;
  // Of all that the fleet's socket gets. While `is_in_doubt`, it asks each sender for its plan.
  Sorted sort(const Address& from, ByteView datagram, bool is_in_doubt = false);
  // Now and then it tells them its plan, and one that has a newer answers.
  void remind(std::span<const Address> servers);
  void adopt(const LecturePlan& plan, Instant revised_at = monotonic_now());
  // From any thread. The loop adopts it, and it is on the disk once this returns. Gives why it is not.
  std::optional<std::string> commit(const LecturePlan& plan);

 private:
  struct Disk;

  void load();
  void mend_count();
  void turn_away(const Address& from, LectureId lecture, ByteView datagram);
  void spread_if_newer_than(const LecturePlan& before);

  EventLoop& loop_;
  ServerPort& fleet_;
  Hooks hooks_;
  PlanExchange plans_;
  Instant reminded_at_ = kLongAgo;
  Snapshot<LecturePlan> published_;
  bool is_pinned_;              // to one lecture, which the control service ends
  std::shared_ptr<Disk> disk_;  // none without a state folder
  std::optional<SideThread> writer_;
};

}  // namespace holdfast::inline service
