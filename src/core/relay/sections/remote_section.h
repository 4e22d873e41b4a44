#pragma once

#include "core/relay/admission/link_sampler.h"
#include "core/relay/sections/messages.h"

namespace holdfast::inline core {

// A section on another worker than its trunk. It has its own copy of the stream, down to each frame's bytes,
// and asks the trunk for each seat. Give it any number of inputs, then call poll().
class RemoteSection final : private AdmissionDesk, private Recorder {
 public:
  using Send = std::function<void(ToTrunk)>;

  RemoteSection(WorkerIndex worker, RelayConfig config, RelayHost& host, Recorder& recorder, Send to_trunk);

  void on_trunk_message(Instant now, ToSection message);
  void on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier);
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_viewer_closed(Instant now, ConnectionId connection);
  Instant poll(Instant now);
  void end_visits(Instant now) const { section_.end_visits(now); }

  void set_deepest_level(std::uint8_t level) { stream_.deepest_level = level; }
  [[nodiscard]] double stream_cap_mbps() const override { return news_.stream_cap_mbps; }
  [[nodiscard]] ThreadLoad thread_load() const { return section_.thread_load(); }
  [[nodiscard]] std::span<Seat* const> seats() const { return section_.seats(); }

 private:
  // A request for a seat that is with the trunk.
  struct Request {
    SeatPass pass;
    wire::Hello hello;  // the connection's newest, which may have withdrawn it
  };

  std::optional<SeatVerdict> judge(Instant now, ConnectionId connection, const wire::Hello& hello,
                                   SeatPass pass) override;
  void give_back(Occupant occupant) override { to_trunk_({SeatReturn{occupant}}); }
  void tell(Note note) override { to_trunk_({std::move(note)}); }
  [[nodiscard]] bool is_closed() const override { return news_.is_closed; }
  [[nodiscard]] wire::Audience audience() const override { return news_.audience; }
  [[nodiscard]] Vacancy room() const override { return news_.room; }
  [[nodiscard]] std::size_t to_move() const override { return std::min(news_.to_move, seats().size()); }
  void record(const Event& event) override;

  // Every input comes through this, since the trunk may be standing still.
  ViewerConnections& viewers(Instant now);
  void read(Instant now, TrunkNews& news);
  void undergo(Instant now, Upheaval upheaval, SessionId session_before);
  void use(Instant now, SeatAnswer& answer);
  void answer(Instant now);

  WorkerIndex worker_;
  RelayConfig config_;
  Recorder& recorder_;
  Send to_trunk_;
  Stream stream_;
  FleetMap map_;
  TrunkNews news_;  // the last, without what went into those two
  Section section_;
  LinkSampler link_sampler_;
  boost::unordered_flat_map<ConnectionId, Request> requests_;
  std::optional<std::pair<SeatPass, SeatVerdict>> answered_;  // while the Door has that request again
  std::optional<wire::Requests> told_;
  int owed_answers_ = 0;
  bool has_new_frame_ = false;
  bool has_new_sound_ = false;
};

}  // namespace holdfast::inline core
