#pragma once

#include <boost/heap/d_ary_heap.hpp>
#include <map>
#include <memory>

#include "core/base/random.h"
#include "core/host/dispatcher.h"
#include "core/host/drain.h"
#include "core/host/host_driver.h"
#include "core/host/usher.h"
#include "core/wire/lecture_plan.h"

namespace holdfast::inline core {

struct ToHost;

struct HostConfig {
  // For every lecture, with the whole host's limits. A plan gives the stream and the encoders.
  RelayConfig relay;
  Duration drain_timeout = kDefaultDrainTimeout;
  // Whoever accepts connections asks it where each is to go.
  std::shared_ptr<Dispatcher> dispatcher = std::make_shared<Dispatcher>(1);
};

// Adds the figures that only ever rise.
void add_totals(RelayStatus& sum, const RelayStatus& more);

// A relay host with no I/O, which is one relay in the tree of each lecture that it carries. They share its
// seats, its link and its drain. Give it any number of inputs, then call poll(). It belongs to one thread,
// which is its first worker. Each other one is a Worker.
class Host {
 public:
  // After a lecture's end its viewers are served for this long, since what was captured before is owed.
  static constexpr Duration kLastFrames = 1s;

  Host(HostConfig config, HostDriver& driver);
  ~Host();

  // Attaches the lecture if the plan names this host, and hands its viewers over if it no longer does. It
  // ends any earlier lecture of the same stream. A plan that is older than the one that it has is ignored.
  void follow(Instant now, const LecturePlan& plan);
  void end(Instant now, LectureId id);

  // `datagram` is what followed the lecture's id.
  void on_server_message(Instant now, LectureId id, const Address& from, ByteView datagram);
  void on_viewer_opened(Instant now, LectureId id, ConnectionId connection, Carrier carrier,
                        SharedBerth berth = {});
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_viewer_closed(Instant now, ConnectionId connection);
  void on_worker_message(Instant now, WorkerIndex worker, ToHost message);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);

  // As Relay's, for every lecture. The first is for those whose plans give no relay's address.
  void set_listed_relays(std::vector<Address> relays);
  // In place of RelayConfig::listed.
  void set_listed_contacts(std::vector<ListedContact> relays) { config_.relay.listed = std::move(relays); }
  void set_contact(const std::string& contact);
  void set_reachable(bool is_reachable);
  // What one worker can carry. Admission goes by the sum.
  void set_cpu_budget(CpuBudget budget, WorkerIndex worker = 0);
  [[nodiscard]] const CpuBudget& cpu_budget() const { return cpu_budget_; }
  [[nodiscard]] const std::shared_ptr<HostLink>& link() const { return config_.relay.link; }
  // Of the first worker.
  [[nodiscard]] ThreadLoad load() const;

  // Admits nobody more, and hands every lecture's viewers and child relays over.
  void begin_drain(Instant now);
  [[nodiscard]] const Drain& drain() const { return drain_; }

  // Its counts and its capacity are the whole host's, and its cap that of the mean seat. The rest is of the
  // first that has its encoder.
  [[nodiscard]] RelayStatus status(Instant now) const;
  [[nodiscard]] std::vector<LectureId> carried() const;
  // A few other relays that carry it, those of this site first.
  [[nodiscard]] std::vector<wire::Offer> carriers_of(LectureId id);
  // Null unless it carries that lecture.
  [[nodiscard]] const Relay* relay(LectureId id) const;

 private:
  class Attachment;
  using Turn = std::pair<Instant, LectureId>;
  using Turns = boost::heap::d_ary_heap<Turn, boost::heap::arity<4>, boost::heap::mutable_<true>,
                                        boost::heap::compare<std::greater<>>>;
  struct Lecture {
    LecturePlan plan;
    Instant ends_at = kNever;  // when its viewers are told
    std::unique_ptr<Attachment> attachment;
  };

  struct Connection {
    Attachment* attachment = nullptr;
    SharedBerth berth;
  };

  [[nodiscard]] bool is_planned_here(const LecturePlan& plan) const;
  [[nodiscard]] std::vector<Address> neighbours_in(const LecturePlan& plan) const;
  [[nodiscard]] bool is_superseded(LectureId id) const;
  [[nodiscard]] RelayConfig config_for(const LecturePlan& plan);
  void apply_plan(Instant now, Lecture& lecture);
  void attach(Instant now, Lecture& lecture);
  void detach(Instant now, Lecture& lecture);
  void forget_if_over(LectureId id);
  // The attachment's relay, which is polled next time.
  Relay& wake(Attachment& attachment);
  void wake_all(const std::function<void(Relay&, const LecturePlan&)>& change);
  void run(Instant now, LectureId id);
  wire::Refusal refusal_for(LectureId id);

  HostConfig config_;
  HostDriver& driver_;
  Random random_;
  Usher usher_;
  Drain drain_;
  std::vector<Address> listed_relays_;
  std::vector<std::optional<CpuBudget>> budgets_;  // by worker
  CpuBudget cpu_budget_;
  std::uint64_t sent_bytes_ = 0;
  bool is_reachable_ = true;
  boost::unordered_flat_map<ConnectionId, Connection> connections_;
  Turns turns_;  // one for each attachment
  std::vector<LectureId> woken_;
  std::map<LectureId, Lecture> lectures_;  // so those of one stream are neighbours, oldest first
  Instant next_poll_at_ = kNever;
  Instant next_sweep_at_ = kLongAgo;
  RelayStatus detached_;  // the totals of lectures that it no longer carries
};

}  // namespace holdfast::inline core
