#pragma once

#include <chrono>
#include <optional>
#include <utility>

#include "core/encoder/encoder.h"
#include "core/fleet/lecture_port.h"
#include "lab/sim/faulty_source.h"
#include "lab/sim/server_station.h"

namespace holdfast::inline lab::sim {

class EncoderStation final : public ServerStation, ServerPort, Recorder {
 public:
  EncoderStation(const Setting& setting, Party self);

  void run(TrueTime horizon) override;
  void apply(const Fault& fault);
  // That of its agent.
  [[nodiscard]] std::optional<HostReport> report(TrueTime at) const override;
  // When the key frames since the last call were made.
  std::vector<TrueTime> take_key_frames() { return std::exchange(key_frames_, {}); }
  [[nodiscard]] TrueTime last_made() const { return last_made_; }
  // Real time spent on the root, the synthetic codec and their packets.
  [[nodiscard]] std::chrono::nanoseconds busy() const { return busy_; }

 private:
  void start(std::uint64_t seed, Recorder& log) override;
  void stop() override;
  void follow_bulletin() override;
  void handle(const Packet& packet) override;
  TrueTime poll() override;
  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    send_datagram(to, head, body);
  }
  void record(const Event& event) override;
  [[nodiscard]] bool is_retired() const override { return now() >= retires_at_; }

  void update_source();
  [[nodiscard]] EncoderConfig config_for(std::uint64_t seed) const;

  const Lecture& lecture_;
  TrueTime retires_at_;
  LecturePort port_;
  Recorder* log_ = nullptr;
  std::optional<FaultySource> source_;
  std::vector<Fault> source_faults_;
  std::size_t faults_added_ = 0;  // to this process's source
  std::optional<Encoder> core_;
  std::vector<TrueTime> key_frames_;
  TrueTime started_at_{};
  TrueTime last_made_{};
  std::uint64_t followed_revision_ = 0;
  std::chrono::nanoseconds busy_{};
};

}  // namespace holdfast::inline lab::sim
