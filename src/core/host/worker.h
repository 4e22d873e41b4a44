#pragma once

#include <map>

#include "core/host/dispatcher.h"
#include "core/host/mail.h"
#include "core/host/usher.h"

namespace holdfast::inline core {

// What a worker needs from whatever drives it. No method may call the worker.
class WorkerDriver : public RelayHost {
 public:
  virtual void send_to_host(ToHost message) = 0;
  // For one section, which keeps it for as long as it lasts.
  virtual std::shared_ptr<Recorder> open_recorder(LectureId lecture) = 0;

 private:
  // Only trunks speak to servers.
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) final {}
};

// A further thread of a Host, with no I/O. It has a section of each lecture whose viewers it has been given.
// Give it any number of inputs, then call poll().
class Worker {
 public:
  // `index` is from 1.
  Worker(WorkerIndex index, WorkerDriver& driver);
  ~Worker();

  void on_host_message(Instant now, ToWorker message);
  void on_viewer_opened(Instant now, LectureId id, ConnectionId connection, Carrier carrier,
                        SharedBerth berth);
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_viewer_closed(Instant now, ConnectionId connection);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);

  // What this thread can carry. The host hears of it too.
  void set_cpu_budget(CpuBudget budget);
  [[nodiscard]] ThreadLoad load() const;
  // The visits that would end if it stopped now.
  [[nodiscard]] std::vector<Visit> open_visits(Instant now) const;

 private:
  class Lecture;
  struct Connection {
    Lecture* lecture = nullptr;
    SharedBerth berth;
  };

  void open(Lecture& lecture, RelayConfig config);
  void close(Instant now, Lecture& lecture, const wire::Refusal& refusal);

  WorkerIndex index_;
  WorkerDriver& driver_;
  Usher usher_;
  std::uint8_t deepest_level_ = kDeepestLevel;
  std::uint64_t sent_bytes_ = 0;
  boost::unordered_flat_map<ConnectionId, Connection> connections_;
  std::map<LectureId, std::unique_ptr<Lecture>> lectures_;
  std::map<LectureId, wire::Refusal> refusals_;  // for the usher
};

}  // namespace holdfast::inline core
