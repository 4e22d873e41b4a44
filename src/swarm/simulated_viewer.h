#pragma once

#include <atomic>
#include <list>

#include "records/record_store.h"
#include "swarm/connection.h"
#include "viewer/viewer.h"

namespace holdfast {

// How a viewer fares, for other threads to read.
enum class Standing : std::uint8_t { kAbsent, kUnseated, kRefused, kSeated, kWatching };

// One viewer of a scenario through all its lives: the production core, its connections, and what befalls it.
class SimulatedViewer final : ViewerHost, ConnectionListener {
 public:
  struct Outputs {
    Recorder& recorder;
    RecordStore* store;  // may be null
    std::atomic<Standing>& standing;
    TrueTime& wake_at;
  };

  SimulatedViewer(ThreadCommons& thread, const ViewerPlan& plan, SharedLink* shared_link, Outputs outputs);

  // Does all that is due, and sets `wake_at`.
  void run(TrueTime now);
  // Takes every fault whose target is this viewer.
  void apply(const Fault& fault);
  void note_bytes() const;

 private:
  struct Open {
    ConnectionId id{};
    std::unique_ptr<Connection> connection;  // null if its contact leads nowhere
    TrueTime ends = kForever;                // set once the core has forgotten it
  };

  void connect(ConnectionId id, std::string_view contact, Carrier carrier) override;
  void send(ConnectionId id, ByteView message) override;
  void close(ConnectionId id) override;
  bool decoder_ready() override { return now_ >= decoder_free_; }
  void decode(const DecodeOrder& order) override;
  void play(ByteView /*opus*/, Instant /*play_at*/) override {}

  void on_opened(ConnectionId id) override;
  void on_message(ConnectionId id, ByteView message) override;
  void on_closed(ConnectionId id) override;

  void be_born();
  void vanish();
  void catch_up_with_events();
  TrueTime run_code();
  void poll_core();
  void review();
  Open* find(ConnectionId id);
  [[nodiscard]] Instant own_time() const;
  [[nodiscard]] TrueTime true_time(Instant own) const;

  Device device_;
  Outputs outputs_;
  TrueTime now_{};
  std::list<Open> connections_;  // the core may add one while they are walked
  std::unique_ptr<Viewer> core_;
  std::uint32_t lives_ = 0;
  TrueTime born_at_;  // of its next life
  TrueTime leave_at_;
  TrueTime poll_at_ = kForever;
  TrueTime review_at_{};
  TrueTime contacts_stale_at_{};
  TrueTime decoder_free_{};
  TrueTime rebind_at_ = kForever;
  TrueTime hidden_until_{};
  bool hidden_ = false;
  bool decoder_lost_ = false;
  TrueTime drift_from_{};
  Instant own_at_drift_{};
  double clock_rate_ = 1;
};

}  // namespace holdfast
