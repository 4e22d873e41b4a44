#pragma once

#include <thread>

#include "core/host/worker.h"
#include "service/relay_server/thread_meter.h"
#include "service/server/server_basics.h"
#include "transport/net/courier.h"

namespace holdfast::inline service {

// Where `relay.threads` is not set: enough for its link and its seats, with some cores left for all else.
// A link that is stated may carry dense lectures, which have three times the seats.
std::uint32_t default_threads(double egress_mbps, bool is_stated, std::optional<std::uint32_t> max_viewers,
                              unsigned cores);

// A relay's further worker, on a thread of its own. Its public methods belong to the first worker's thread.
class WorkerThread final : private WorkerDriver, private WorkerPorts::Listener {
 public:
  // Called on the first worker's thread, which has the trunks and all that travels beside the streams.
  class Office {
   public:
    virtual ~Office() = default;
    virtual void on_worker_message(WorkerIndex worker, ToHost message) = 0;
    virtual void enrol(ConnectionId connection, LectureId lecture, const Bearer& bearer) = 0;
    virtual void strike(ConnectionId connection) = 0;
    // Of captions or the forum. False if it is for the core.
    virtual bool take_side_message(ConnectionId connection, ByteView message) = 0;
    virtual void visit_ended(const Visit& visit) = 0;
  };

  WorkerThread(WorkerIndex index, double egress_mbps, ServerBasics& basics, Office& office);

  [[nodiscard]] WorkerPorts::Thread for_ports() { return {loop_, *this}; }
  // It runs until the result is destroyed.
  [[nodiscard]] std::jthread start(WorkerPorts& ports);
  // Once it has stopped.
  [[nodiscard]] std::vector<Visit> open_visits(Instant now) const { return worker_.open_visits(now); }

  // At once, so that it sends a frame while the first worker does.
  void send(ToWorker message);
  // It then tells the host its budget.
  void ask_to_measure(const HostState& host);
  [[nodiscard]] const ThreadFigures& figures() const { return figures_; }
  // On the machine's clock, or kNever.
  [[nodiscard]] Instant unanswered_since() const { return asked_at_; }

 private:
  using Errand = std::function<void()>;

  Instant turn(Instant machine_now);
  void send_to_host(ToHost message) override { to_host_.add(std::move(message)); }
  std::shared_ptr<Recorder> open_recorder(LectureId lecture) override {
    return basics_.open_section_log(lecture);
  }
  void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) override;
  void close_viewer(ConnectionId connection) override;
  void visit_ended(const Visit& visit) override;
  [[nodiscard]] Duration round_length() const override { return QuicEndpoint::kRound; }
  void hurry(Duration span) override { loop_.hurry(span); }
  void on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier,
                        const Entrant& entrant) override;
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_viewer_closed(Instant now, ConnectionId connection) override;
  void strike(ConnectionId connection);

  double egress_mbps_;
  ServerBasics& basics_;
  Office& office_;
  EventLoop loop_;

  // The first worker's.
  Courier<ToWorker> to_worker_;
  ThreadFigures figures_;
  Instant asked_at_ = kNever;

  // Its own.
  Worker worker_;
  WorkerPorts* ports_ = nullptr;
  std::optional<ThreadMeter> meter_;
  Courier<ToHost> to_host_;
  Courier<Errand> errands_;
  boost::unordered_flat_map<ConnectionId, TokenBucket> side_messages_;
};

}  // namespace holdfast::inline service
