#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/random.h"
#include "core/base/rate.h"
#include "core/base/terms.h"
#include "media/synthetic/screen_model.h"

// A scenario file as written: the world outside the system, before anything is drawn.
namespace holdfast::inline lab {

// A uniform draw. A plain number has low == high.
struct Range {
  double low = 0;
  double high = 0;

  constexpr Range() = default;
  constexpr Range(double value) : low(value), high(value) {}  // NOLINT(google-explicit-constructor)
  constexpr Range(double from, double to) : low(from), high(to) {}

  [[nodiscard]] constexpr double draw(Random& random) const { return low + (high - low) * random.unit(); }
  friend bool operator==(const Range&, const Range&) = default;
};

// Relay ids from `first` to `last`, both included.
struct RelaySpan {
  std::uint32_t first = 0;
  std::uint32_t last = 0;

  [[nodiscard]] constexpr std::uint32_t size() const { return last - first + 1; }
};

struct LossSpec {
  enum class Model : std::uint8_t { kBernoulli, kGilbertElliott };
  Model model{};
  Range pct;  // for Gilbert-Elliott, only the stated average
  Range good_pct;
  Range bad_pct;
  Range good_mean_ms;
  Range bad_mean_ms;
  Range bad_max_ms;
};

struct EncoderLinkSpec {
  Range rtt_ms;
  Range mbps;
  LossSpec loss;
};

struct UplinkSpec {
  double mbps = 0;
  double queue_ms = 0;
};

struct SiteSpec {
  std::string name;
  RelaySpan relays;
  Range core_rtt_ms;
  Range core_loss_pct;
  std::uint32_t max_viewers = 0;
  double egress_mbps = 0;
  std::optional<std::uint32_t> threads;
  std::optional<double> cores;  // of each relay
  std::optional<UplinkSpec> uplink;
};

// What real hosts add to the world. None of it blocks anybody.
struct HostsSpec {
  // For a while the cards of the relays' hosts, or of the encoders', carry only so much each way.
  struct Squeeze {
    double from_s = 0;
    double to_s = 0;
    std::optional<double> relay_mbps;
    std::optional<double> encoder_mbps;
  };
  double queue_ms = 0;
  double stall_every_s = 0;  // on average; never if zero
  Range stall_ms;
  std::vector<Squeeze> squeezes;
};

struct LectureSpec {
  std::string name;
  std::uint32_t encoders = 1;
  ScreenModel stream;
  double max_mbps = kDefaultMaxMbps;  // the operator's cap on the stream
  std::optional<std::uint32_t> playout_ms;
  bool states_cap = false;        // or else control chooses that of a named lecture
  double guaranteed_mbps = 0;     // if its class does not fit at the cap
  std::uint32_t first_frame = 0;  // of its looping phases
  double from_s = 0;
  std::optional<double> to_s;
};

struct DirectionSpec {
  Range mbps;
  Range queue_ms;
  LossSpec loss;
};

struct JitterSpec {
  Range median_ms;
  Range p99_ms;
  Range max_ms;
};

enum class Effect : std::uint8_t { kDrop, kHold };

struct BreakSpec {
  Range every_s;
  Range ms;
  Effect effect{};
  bool sync = false;
};

struct LinkSpec {
  std::string name;
  bool covered = false;
  Range rtt_ms;
  JitterSpec jitter;
  DirectionSpec down;
  DirectionSpec up;
  Range reorder_pct;
  Range reorder_ms;
  Range duplicate_pct;
  Range mtu_bytes = 1500;
  bool udp_blocked = false;
  double udp_mbps = 0;      // of a policer on the way down, if there is one
  double udp_queue_ms = 0;  // with which that is a shaper
  std::vector<BreakSpec> breaks;
};

// `count` viewers join, or leave, at uniform times.
struct WaveSpec {
  double from_s = 0;
  double to_s = 0;
  std::uint32_t count = 0;
  double silent_pct = 0;  // of leavers
};

struct SharedSpec {
  std::uint32_t size = 0;
  Range mbps;
  Range queue_ms;
};

struct CohortSpec {
  std::string name;
  std::uint32_t link = 0;     // index into Scenario::links
  std::uint32_t lecture = 0;  // index into Scenario::lectures
  std::uint32_t count = 0;
  RelaySpan relays;
  double zipf = 0;
  std::vector<WaveSpec> joins;
  std::vector<WaveSpec> leaves;
  std::optional<SharedSpec> shared;
  std::optional<Range> decode_fps;
  Range retry_ms{2000, 4000};
  bool witness = false;
};

enum class Disruption : std::uint8_t {
  kOutage,
  kRate,
  kBloat,
  kStall,
  kPause,
  kHide,
  kDecoderReset,
  kReload,
  kRebind,
  kSleep,
  kKill,
  kPartition,
  kDegrade,
  kReplay,
  kClock,
  kSource,
  kSlow,
  kDrain,
};

// Seen from the target: kOut is a viewer's "up", and kIn its "down".
enum class Direction : std::uint8_t { kOut = 1, kIn = 2, kBoth = 3 };

enum class DiskState : std::uint8_t { kKept, kWiped, kStale };

enum class SourceFault : std::uint8_t { kLost, kStill, kEnded };

// The `who` or the `peer` of an event.
struct TargetSpec {
  enum class Kind : std::uint8_t {
    kViewers,       // cohort, pick
    kGroups,        // cohort, pick
    kRelayIds,      // relay_ids
    kPickedRelays,  // relays, pick
    kSite,          // site
    kEncoder,
    kStandby,
    kHub,
    kControl,
    kItsViewers,
    kOtherServers,
  };
  Kind kind{};
  std::uint32_t cohort = 0;              // index into Scenario::cohorts
  std::uint32_t site = 0;                // index into Scenario::sites
  std::optional<std::uint32_t> lecture;  // of the viewers or the encoder
  std::vector<std::uint32_t> relay_ids;
  RelaySpan relays;
  Range pick;

  [[nodiscard]] bool picks() const {
    return kind == Kind::kViewers || kind == Kind::kGroups || kind == Kind::kPickedRelays;
  }
};

struct RepeatSpec {
  Range every_s;
  Range until_s;
};

// One entry of `events`.
struct FaultSpec {
  Range at_s;
  Disruption kind{};
  TargetSpec who;
  std::optional<Range> for_s;  // none: for good, or a kind that has no length
  std::optional<RepeatSpec> repeat;
  std::optional<Range> after_key_ms;
  // Above 1 if its times are draws, so that each target has its own: the most targets that it can have.
  std::uint32_t turns = 1;
  std::optional<TargetSpec> peer;
  Direction direction = Direction::kBoth;
  Effect effect = Effect::kDrop;
  DiskState state = DiskState::kKept;
  SourceFault source{};
  Range stale_s;
  Range mbps;
  Range delay_ms;
  Range loss_pct;
  Range step_ms;
  Range drift_ppm;
  Range share;
};

struct ChecksSpec {
  enum class Refusals : std::uint8_t { kUnstated, kNone, kRequired };
  struct Span {
    double from_s = 0;
    double to_s = 0;
  };
  struct MinAdmitted {
    double at_s = 0;
    std::uint32_t count = 0;
  };
  std::vector<Span> key_free;
  Refusals refusals{};
  std::vector<MinAdmitted> min_admitted;
  bool masked = false;
  std::optional<double> rejoin_s;
};

struct Scenario {
  std::string name;
  std::string summary;
  double duration_s = 0;
  std::vector<std::uint64_t> seeds;  // never empty
  std::uint32_t encoders = 1;
  bool own_certificates = false;  // in `sim`, relays pin their own, as they always do in `trial`
  ScreenModel stream;
  double max_mbps = kDefaultMaxMbps;  // the operator's cap on the stream
  std::optional<std::uint32_t> playout_ms;
  bool states_cap = false;
  double guaranteed_mbps = 0;
  double least_mbps = kLeastGuaranteedMbps;
  std::uint32_t class_size = 0;       // if the operator states one
  std::vector<LectureSpec> lectures;  // none if the fields above describe the only one
  EncoderLinkSpec encoder_link;
  std::optional<HostsSpec> hosts;
  std::vector<SiteSpec> sites;  // their relay ids never overlap, and may leave holes
  std::vector<LinkSpec> links;  // in the file's order
  std::vector<CohortSpec> cohorts;
  std::vector<FaultSpec> events;
  ChecksSpec checks;
  std::string text;  // the JSON that it was read from
};

// Both throw std::runtime_error, with one line that names the field and the cause.
Scenario parse_scenario(std::string_view text);
Scenario load_scenario(const std::string& path);

// Its lectures, or else the one that its top level describes.
std::vector<LectureSpec> lectures_of(const Scenario& scenario);

// The name that a scenario file uses.
std::string_view name_of(Disruption kind);

}  // namespace holdfast::inline lab
