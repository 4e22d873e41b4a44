#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <queue>

#include "control/carriage/carriage.h"
#include "core/host/host.h"
#include "lab/sim/cpu_meter.h"
#include "lab/sim/server_station.h"
#include "lab/sim/worker_crew.h"
#include "lab/world/observer.h"

namespace holdfast::inline lab::sim {

class RelayStation final : public ServerStation, HostDriver {
 public:
  RelayStation(const Setting& setting, RelayId id);
  ~RelayStation() override;

  // Adds the UDP and TCP payload that it has sent to each viewer.
  void add_sent_bytes(std::vector<std::uint64_t>& by_viewer) const;
  [[nodiscard]] std::optional<HostReport> report(TrueTime at) const override;
  [[nodiscard]] RelayWork work(TrueTime at) const;
  // Drains that ran out of time with too few seats at the other relays. Each ends as a kill does.
  [[nodiscard]] const std::vector<Fault>& forced_stops() const { return forced_stops_; }

 private:
  class Connection;
  using Timer = std::pair<TrueTime, std::uint32_t>;

  void start(std::uint64_t seed, Recorder& log) override;
  void stop() override;
  void follow_bulletin() override;
  void handle(const Packet& packet) override;
  TrueTime poll() override;
  void wind_up() override { core_->begin_drain(own_now()); }
  bool has_wound_up() override;
  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    send_datagram(to, head, body);
  }
  void send_to_viewer(ConnectionId id, ByteView head, ByteView body) override;
  void close_viewer(ConnectionId id) override;
  void visit_ended(const Visit& /*visit*/) override {}
  Recorder& recorder_for(LectureId lecture) override;
  void send_to_worker(WorkerIndex worker, ToWorker&& message) override {
    crew_->send_to_worker(own_now(), worker, std::move(message));
  }

  [[nodiscard]] LecturePlan plan_of_config() const;
  void start_host(std::uint64_t seed, const RelayConfig& config);
  void take_up_lectures();
  void keep_house();
  void on_wanted(LectureId lecture);
  Connection* find_or_accept(const Packet& packet);
  [[nodiscard]] bool pins_old_certificate(const Packet& packet) const;
  void turn_away(const Packet& packet, PacketKind answer);
  void schedule(Connection& connection);
  void run_timers();
  void drop(Connection& connection);

  RelayId id_;
  std::vector<std::unique_ptr<Connection>> connections_;  // by ConnectionId, through all the relay's lives
  boost::unordered_flat_map<std::uint64_t, Connection*> by_viewer_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::vector<ViewerBytesNote> sent_on_dropped_;
  Recorder* only_log_ = nullptr;  // if the scenario names no lectures
  std::map<LectureId, std::unique_ptr<Recorder>> logs_;
  std::optional<Host> core_;
  std::optional<WorkerCrew> crew_;  // viewers reach the core through it
  std::map<LectureId, Carriage> carriages_;
  TrueTime serves_from_ = kForever;  // while it starts up
  TrueTime housekeeping_at_ = kForever;
  std::uint8_t certificate_ = kAnyCertificate;
  CpuMeter cpu_meter_{setting(), id_, processor()};
  std::vector<Fault> forced_stops_;
};

}  // namespace holdfast::inline lab::sim
