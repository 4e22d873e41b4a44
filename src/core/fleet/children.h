#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "core/base/event.h"
#include "core/base/token_bucket.h"
#include "core/fleet/egress_pace.h"

namespace holdfast::inline core {

// What the children's reports add up to.
struct Tally {
  wire::Holdings holdings;
  std::vector<const Child*> cited;
  std::vector<const Child*> given_up;  // they are silent, and their members are not waited for
  bool skipped_some = false;
};

// The parent's part, for the root and for any relay: grants sessions, feeds them and merges their reports.
class Children {
 public:
  // A relay gives its `upward`, since a child that follows it is an encoder.
  Children(Instant now, RelayId self, std::string stream, Random random, const FrameCache& cache,
           FleetMap& map, ServerPort& port, Recorder& recorder, Upward* upward = nullptr);

  // Returns true if it was a new report.
  bool on_message(Instant now, const Address& from, const Envelope& envelope);
  void on_frame(const SharedFrame& frame);
  // Sends the cache's checkpoint to the few relays that an encoder could fetch it from soonest.
  void deposit_checkpoint(Instant now);
  void send_sound(Instant now);
  // `own` is this server's depth, its own lag limit, and the spare that its children should have.
  void poll(Instant now, const wire::StreamStatus& stream_status, const wire::Place& own);
  [[nodiscard]] Instant deadline() const { return deadline_; }

  struct Welcome {
    bool counted = true;
    bool only_referred = false;  // relays that are not counted themselves could otherwise form a ring
    bool spares = true;
    bool followers = false;
    std::size_t room = SIZE_MAX;    // for children of all kinds, on its link
    std::optional<Address> leader;  // where to send those who want to be counted
    Address bridge;                 // the same, for those who cannot reach the leader
    std::optional<Run> own_run;     // of an encoder, which counts no relay that the other one feeds
  };
  void set_welcome(const Welcome& welcome) { welcome_ = welcome; }
  void set_footing(wire::Footing footing) { footing_ = footing; }
  // Keeps what it sends to a part of its link, in bytes a second, but for bursts.
  void set_share(Instant now, double rate, double burst) { pace_.set_share(now, rate, burst); }
  // They are never sent further down, since both encoders must reach them.
  void set_voters(std::vector<RelayId> voters) { voters_ = std::move(voters); }
  // An encoder that does not lead keeps its sessions, and sends no frames in them.
  void set_feeding(Instant now, bool feeding);
  // After a change of run, since a child takes no frame of a run that its parent has not named.
  void hurry_beacons(Instant now);
  void ask_relays_to_move();
  void ask_counted_to_move();
  void dismiss_counted();
  // They take their members to another server.
  void hand_over_all();

  // Merges `own` with every report that, like its slowest member, is no more than `lag_limit` behind.
  [[nodiscard]] Tally tally(Instant now, SourceTime source_now, wire::Holdings own, Duration lag_limit,
                            Duration common_age = {}) const;
  void record_citations(const Tally& tally) const;
  // Once the tally has been acted on. Their members would otherwise count again with no key.
  void dismiss_given_up(const Tally& tally);

  [[nodiscard]] Load load(Instant now) const;
  // The newest frame that every relay below is known to have carried. With no relay below, it is past all.
  [[nodiscard]] FrameId carried(SourceTime now = SourceTime::max()) const;
  // Adds the children's requests to `own`, except those for a key that is already on its way to them.
  [[nodiscard]] wire::Requests requests(Instant now, wire::Requests own) const;
  // The map's rows for all its descendants and `own`, in the order of their ids.
  [[nodiscard]] std::vector<wire::MapRow> rows(Instant now, std::vector<wire::MapRow> own = {}) const;
  [[nodiscard]] const ChildList& list() const { return children_; }
  [[nodiscard]] bool counts_any() const;
  // Of the relays among them.
  [[nodiscard]] std::vector<Address> relay_addresses() const;
  // Bytes sent since the last call.
  std::uint64_t take_sent_bytes();

 private:
  void on_attach(Instant now, const Address& from, const wire::Attach& attach);
  void on_goodbye(Instant now, const Child& child);
  [[nodiscard]] bool is_fed_by_rival(const wire::Attach& attach) const;
  void reject(const Address& to, std::uint64_t nonce, RefusalReason reason);
  void dismiss(const Child& child, bool handover = false);
  [[nodiscard]] Address next_top_relay(Instant now, const Child& child);
  void on_stranger(Instant now, const Address& from, const Envelope& envelope);
  void send_beacon(Instant now, Child& child, const wire::StreamStatus& stream_status, wire::Place place);
  void note_full_queue(Instant now, const Child& child);
  void send_pieces(Instant now, double stream_mbps);
  [[nodiscard]] Instant deadline_of(const Child& child) const;
  [[nodiscard]] Placement placement_of(Instant now, const wire::Attach& attach) const;

  Instant began_at_;
  RelayId self_;
  std::string stream_;
  Random random_;
  const FrameCache& cache_;
  FleetMap& map_;
  ServerPort& port_;
  Recorder& recorder_;
  Upward* upward_;
  ChildList children_;  // in the order of their ids
  EgressPace pace_;
  // A full link ends sessions, and a new one would take its queue for the length of the path.
  std::map<RelayId, FullQueue> full_queues_;
  Welcome welcome_;
  wire::Footing footing_;
  Random names_;  // draws the relays that beacons name
  std::vector<RelayId> voters_;
  TokenBucket follower_grants_{3, 1};  // they count as messages to an encoder
  bool feeding_ = true;
  Instant reported_at_ = kLongAgo;    // by any child
  Instant hearing_since_ = kLongAgo;  // a silence of all of them may have been this server's own fault
  Instant deserted_at_ = kLongAgo;    // a relay last took viewers from this lead to the other encoder
  Instant deadline_ = kNever;
  Instant next_tidy_at_ = kLongAgo;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace holdfast::inline core
