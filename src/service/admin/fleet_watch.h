#pragma once

#include "service/admin/encoder_watch.h"
#include "service/admin/host_watch.h"

namespace holdfast::inline service {

// One period of a lecture. What is not known is empty.
struct LectureSample {
  // Of a source that was live throughout the last kLasting.
  struct Pace {
    std::uint64_t frames = 0;
    std::uint64_t skipped = 0;
  };

  Instant at = kLongAgo;
  std::optional<SourceState> source;
  bool is_source_awaited = false;  // the lecture had begun before the leader started
  Output output;
  std::optional<Pace> pace;
  bool lacks_single_leader = false;
  bool is_peer_silent = false;
  Shortfall shortfall{};
  bool are_keys_blocked = false;
  bool is_feed_full = false;         // the leader's link is, or just was
  bool is_loss_shared = false;       // by all the relays that an encoder feeds
  std::optional<int> best_delivery;  // the best relay's percentage, while frames are made
  bool knows_viewers = false;        // the relays have had time to be heard, and one is
  RelayTotals relays;
  Census audience;  // the census to show, in which those who change their relay count once
  std::uint64_t free_seats = 0;
  bool are_seats_tight = false;  // under a tenth are free for a joiner

  [[nodiscard]] bool is_source_lost() const {
    return source == SourceState::kDisconnected || is_source_awaited;
  }
  [[nodiscard]] bool is_stalled() const { return pace && pace->frames == 0; }
};

// One lecture over time, with its encoders and the hosts that carry it. It records, and the verdicts judge.
class FleetWatch {
 public:
  FleetWatch(Instant now, const std::vector<ListedRelay>& listed, std::uint32_t own_id = 1)
      : watcher_(now), encoders_(watcher_, own_id), hosts_(watcher_, listed) {}
  FleetWatch(const FleetWatch&) = delete;
  FleetWatch& operator=(const FleetWatch&) = delete;
  ~FleetWatch() = default;

  // Call it once each kWatchPeriod, and before any other method.
  void observe(Instant now, EncoderStatus status, HeartbeatNews news);

  [[nodiscard]] Instant now() const { return watcher_.now(); }
  [[nodiscard]] const Watcher& watcher() const { return watcher_; }
  [[nodiscard]] const EncoderWatch& encoders() const { return encoders_; }
  [[nodiscard]] const HostWatch& hosts() const { return hosts_; }
  [[nodiscard]] const Timeline<LectureSample>& timeline() const { return timeline_; }
  [[nodiscard]] const LectureSample& latest() const { return timeline_.samples().back(); }
  [[nodiscard]] const Census& census() const { return hosts_.totals().census; }

  // Since this process started, whichever encoder made them and whichever relays have restarted.
  struct Totals {
    std::uint64_t freezes = 0;
    std::uint64_t refusals = 0;
    std::uint64_t anchors = 0;
    std::uint64_t keys = 0;
  };
  [[nodiscard]] const Totals& totals() const { return totals_; }
  // What a class went without before this process started, because no encoder ran.
  [[nodiscard]] const Outage& outage_at_start() const { return outage_at_start_; }
  // It gets far fewer frames in time than another relay does.
  [[nodiscard]] Spell underfed(const WatchedRelay& relay) const;
  // Every server that is present has been heard since then.
  [[nodiscard]] Instant all_heard_since() const;

  // A class that fell silent at once, in mid-lecture and with no fault of a server.
  struct LostClass {
    std::uint32_t viewers = 0;
    Instant at;
  };
  [[nodiscard]] const std::optional<LostClass>& lost_class() const { return lost_class_; }
  // Whether a fault of the source or of a server accounts for the freezes that viewers still tell of.
  [[nodiscard]] bool are_freezes_explained() const;

 private:
  [[nodiscard]] std::optional<LectureSample::Pace> pace_with(const LectureSample& newest) const;
  [[nodiscard]] Census audience_with(const Census& newest) const;
  void add_relays(LectureSample& sample) const;
  void observe_start();
  void observe_class();

  Watcher watcher_;
  EncoderWatch encoders_;
  HostWatch hosts_;
  Timeline<LectureSample> timeline_{5min / kWatchPeriod};
  Totals totals_;
  Outage outage_at_start_;
  std::optional<LostClass> lost_class_;
};

}  // namespace holdfast::inline service
