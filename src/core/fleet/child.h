#pragma once

#include <optional>
#include <set>

#include "core/fleet/envelope.h"
#include "core/fleet/frame_cache.h"
#include "core/fleet/map_link.h"
#include "core/fleet/timing.h"
#include "core/fleet/upward.h"
#include "core/repair/sender.h"
#include "core/repair/sound_sender.h"

namespace holdfast::inline core {

// A parent's side of one session: feeds the child the frames that it lacks, and keeps its newest report.
class Child final : private PieceSink {
 public:
  Child(Instant now, SessionId session, const Address& address, wire::Attach attach, ServerPort& port,
        Upward* upward = nullptr);

  [[nodiscard]] wire::Grant grant(Instant now, RelayId parent, wire::Footing footing) const;
  // False if the report is not the newest.
  bool on_report(Instant now, const wire::Report& report);
  void on_receipt(Instant now, const wire::Receipt& receipt);
  void on_map_page(const wire::MapPage& page, FleetMap& map);
  void on_frame(const SharedFrame& frame, const FrameCache& cache);
  // Starts whatever its progress shows that it lacks of the cache, unless that has been done.
  void backfill(const FrameCache& cache);
  // Only the few relays that are to keep it get it, and followers, and those who ask.
  void offer_checkpoint(const FrameCache& cache);
  // To a recorder, however old it is.
  void send_missed(const SharedFrame& frame, const FrameCache& cache);
  void stop_feeding();
  void hurry_beacon(Instant now) { next_beacon_at_ = std::min(next_beacon_at_, progress_ ? now : kNever); }

  // From now on each beacon tells it to find another parent.
  void ask_to_move() { is_leaving_ = true; }

  [[nodiscard]] bool is_beacon_due(Instant now) const { return now >= next_beacon_at_; }
  // Anything but frames and sound.
  void say(Instant now, ByteView message);
  // Returns its size.
  std::size_t send_beacon(Instant now, const wire::StreamStatus& stream_status, const wire::Place& place,
                          const FleetMap& map);
  [[nodiscard]] Instant pieces_due() const { return sender_.deadline(); }
  // Returns its size.
  std::uint64_t send_burst(Instant now);
  Sender::Outcomes take_outcomes() { return sender_.take_outcomes(); }
  void send_sound(Instant now, const FrameCache& cache);
  // For all but pieces.
  [[nodiscard]] Instant deadline() const;
  void send(ByteView head, ByteView body) override;

  [[nodiscard]] SessionId session() const { return session_; }
  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] const wire::Attach& attach() const { return attach_; }
  [[nodiscard]] const std::optional<wire::Report>& report() const { return report_; }
  [[nodiscard]] const std::optional<wire::Progress>& progress() const { return progress_; }
  // By its receipts that have come due.
  [[nodiscard]] FrameId carried(SourceTime now) const;
  [[nodiscard]] Duration age(Instant now) const { return now - granted_at_; }
  [[nodiscard]] Instant echoed_at() const { return echoed_at_; }
  [[nodiscard]] Instant progress_at() const { return progress_at_; }
  [[nodiscard]] bool is_counted() const { return attach_.role == wire::ChildRole::kCounted; }
  [[nodiscard]] bool is_follower() const { return attach_.role == wire::ChildRole::kFollower; }
  [[nodiscard]] bool is_fed() const { return is_fed_; }
  [[nodiscard]] bool is_recorder() const { return attach_.role == wire::ChildRole::kRecorder; }
  // An upper bound on the time since the newest report was sent.
  [[nodiscard]] Duration report_age(Instant now) const;
  [[nodiscard]] Instant lease_end() const;
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }
  [[nodiscard]] bool is_responsive(Instant now) const;
  // Its progress is known, and is recent.
  [[nodiscard]] bool is_heard(Instant now) const { return progress_ && is_responsive(now); }
  [[nodiscard]] wire::Requests requests(Instant now) const;
  // The map's rows for it and its descendants.
  [[nodiscard]] const std::vector<wire::MapRow>& branch() const { return branch_; }
  // The newest key is on its way to it.
  [[nodiscard]] bool awaits_key(const FrameCache& cache) const;
  [[nodiscard]] bool has_key(const FrameCache& cache) const;
  [[nodiscard]] bool is_sending_key() const { return sender_.owes_only_key(); }
  [[nodiscard]] Duration backlog() const { return sender_.backlog(); }
  [[nodiscard]] Duration outward_queue() const { return sender_.outward_queue(); }
  [[nodiscard]] Duration queue() const { return sender_.queue(); }
  [[nodiscard]] const FullQueue& full_queue() const { return sender_.full_queue(); }
  void inherit(const FullQueue& full_queue) { sender_.inherit(full_queue); }
  [[nodiscard]] const Path& path() const { return sender_.path(); }

  // The relays in its subtree, with those sent to it that no report shows yet.
  [[nodiscard]] std::uint32_t subtree_size() const;
  void note_referral(Instant now);

 private:
  void on_burst(const CutFrame& /*frame*/, std::size_t /*bytes*/, bool /*is_repair*/) override {}
  [[nodiscard]] bool is_worth_sending(const CutFrame& frame, const FrameCache& cache) const;
  void extend_replay(const FrameCache& cache);
  // False if a later message has been heard.
  bool on_stamps(Instant now, Duration stamp, Duration echo);
  [[nodiscard]] Duration stamp(Instant now) const { return now - granted_at_; }

  struct Carried {
    FrameId id{};
    SourceTime by{};
  };

  SessionId session_;
  Address address_;
  wire::Attach attach_;
  ServerPort& port_;
  Upward* upward_;  // only to an encoder
  Sender sender_;
  SoundSender sound_{{.patience = kBeaconInterval, .records = attach_.role == wire::ChildRole::kRecorder}};
  std::array<Carried, 3> carried_{};  // the newest first
  Instant granted_at_;
  Duration its_stamp_{};
  Instant heard_at_;
  Instant echoed_at_;  // when the newest of our stamps that it has returned was sent
  std::optional<wire::Report> report_;
  std::optional<wire::Progress>
      progress_;  // shows that the grant was asked for, and not by a replayed request
  Instant progress_at_ = kLongAgo;
  FrameId replayed_to_{};
  std::set<FrameId> missed_;
  bool is_fed_ = false;
  wire::Requests requests_;
  std::vector<wire::MapRow> branch_;
  MapLink map_link_;
  Instant next_beacon_at_ = kNever;
  std::uint32_t beacons_ = 0;
  bool is_leaving_ = false;
  std::uint32_t expected_size_ = 1;
  Instant referred_at_ = kLongAgo;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace holdfast::inline core
