#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "lab/scenario/scenario.h"
#include "service/records/true_time.h"

// Throughout this folder, a TrueTime counts from the start of the run.
namespace holdfast::inline lab {

constexpr Duration from_milliseconds(double milliseconds) {
  return from_seconds(milliseconds / 1000);
}

// Something that sends, receives, or that an event acts on.
struct Party {
  enum class Role : std::uint8_t { kEncoder, kRelay, kViewer, kGroup, kControl };
  Role role{};
  // An encoder's lecture and slot, a relay's id, or a place in World::viewers() or World::groups().
  std::uint32_t index = 0;

  static constexpr Party encoder(std::uint32_t slot = 0, std::uint32_t lecture = 0) {
    return {Role::kEncoder, 2 * lecture + slot};
  }
  static constexpr Party relay(RelayId id) { return {Role::kRelay, raw(id)}; }
  static constexpr Party viewer(std::uint32_t index) { return {Role::kViewer, index}; }
  static constexpr Party control() { return {Role::kControl}; }
  [[nodiscard]] constexpr bool is_relay() const { return role == Role::kRelay; }
  [[nodiscard]] constexpr bool is_encoder() const { return role == Role::kEncoder; }
  [[nodiscard]] constexpr bool is_server() const {
    return is_encoder() || is_relay() || role == Role::kControl;
  }
  // Of an encoder: 0 or 1, and a place in World::lectures().
  [[nodiscard]] constexpr std::uint32_t slot() const { return index % 2; }
  [[nodiscard]] constexpr std::uint32_t lecture() const { return index / 2; }
  friend auto operator<=>(const Party&, const Party&) = default;
};

// `life` counts the viewer's reloads.
constexpr ViewerId viewer_id(std::uint32_t index, std::uint32_t life) {
  return ViewerId{(std::uint64_t{life} << 32) | (index + 1)};
}

struct SitePlan {
  Duration core_rtt{};
  double core_loss = 0;
};

struct RelayPlan {
  RelayId id{};
  std::uint32_t site = 0;
  std::uint32_t max_viewers = 0;
  double egress_mbps = 0;
};

struct Lecture : LectureSpec {
  LectureId id{};
  TrueTime from{};
  TrueTime until = kForever;

  [[nodiscard]] bool is_on(TrueTime at) const { return from <= at && at < until; }
};

struct GroupPlan {
  std::uint32_t cohort = 0;
  std::uint32_t first_viewer = 0;  // its members follow one another
  std::uint32_t size = 0;
  double mbps = 0;
  Duration queue{};
};

// A break of a viewer's link, which comes again and again.
struct BreakPlan {
  TrueTime first{};
  Duration every{};
  Duration length{};
  Effect effect{};
};

struct ViewerPlan {
  std::uint32_t index = 0;
  std::uint32_t cohort = 0;
  std::uint32_t link = 0;
  std::uint32_t lecture = 0;
  std::optional<std::uint32_t> group;
  std::vector<RelayId> contacts;  // its home relay, then up to three others
  std::uint32_t home_site = 0;
  TrueTime join_at{};
  TrueTime leave_at = kForever;
  bool leaves_silently = false;
  Duration rtt{};  // to its home site
  double down_mbps = 0;
  double up_mbps = 0;
  std::uint32_t mtu_bytes = 0;
  bool udp_blocked = false;
  std::optional<double> decode_fps;
  Duration retry_min{};
  Duration retry_max{};
  std::vector<BreakPlan> breaks;
};

// Everything that one seed draws from a scenario before the run. Never changes, so threads may share it.
class World {
 public:
  // Independent random streams.
  enum class Stream : std::uint8_t { kPlan, kLink, kEvents, kNode, kContent, kStalls };

  World(Scenario scenario, std::uint64_t seed);

  [[nodiscard]] const Scenario& scenario() const { return scenario_; }
  [[nodiscard]] std::uint64_t seed() const { return seed_; }
  [[nodiscard]] TrueTime end() const { return from_seconds(scenario_.duration_s); }
  [[nodiscard]] const std::vector<Lecture>& lectures() const { return lectures_; }  // at least one
  [[nodiscard]] bool names_lectures() const { return !scenario_.lectures.empty(); }
  [[nodiscard]] std::uint32_t encoder_count(std::uint32_t lecture = 0) const {
    return lectures_[lecture].encoders;
  }
  [[nodiscard]] Duration encoder_rtt(std::uint32_t slot = 0, std::uint32_t lecture = 0) const {
    return encoder_rtts_.at(Party::encoder(slot, lecture).index);
  }
  // The encoders, then the relays, and then control if the scenario names its lectures.
  [[nodiscard]] std::vector<Party> servers() const;
  // Both encoders of a lecture show the same screen.
  [[nodiscard]] std::uint64_t content_seed(std::uint32_t lecture = 0) const {
    return random(Stream::kContent, Party::encoder(0, lecture)).next();
  }
  [[nodiscard]] const std::vector<SitePlan>& sites() const { return sites_; }
  [[nodiscard]] const std::vector<RelayPlan>& relays() const { return relays_; }  // by rising id
  [[nodiscard]] const std::vector<ViewerPlan>& viewers() const { return viewers_; }
  [[nodiscard]] const std::vector<GroupPlan>& groups() const { return groups_; }
  // Where a relay of this world stands in relays().
  [[nodiscard]] std::uint32_t position(RelayId id) const { return positions_[raw(id)]; }
  [[nodiscard]] const RelayPlan& relay(RelayId id) const { return relays_[position(id)]; }

  // For a swarm on a campus that has booked the lectures itself.
  void rename_lecture(std::uint32_t lecture, LectureId id) { lectures_.at(lecture).id = id; }
  // For a swarm whose packets cross the real core network.
  void leave_core_delay_out() { adds_core_delay_ = false; }
  // One way, before queues and jitter.
  [[nodiscard]] Duration propagation(const ViewerPlan& viewer, RelayId relay) const;
  [[nodiscard]] Duration propagation(Party server, Party other_server) const;
  // The chance that the core network loses a packet on that way.
  [[nodiscard]] double core_loss(const ViewerPlan& viewer, RelayId relay) const;
  [[nodiscard]] double core_loss(Party server, Party other_server) const;

  [[nodiscard]] Random random(Stream stream, Party party = {}) const;
  // For a core's config. `life` counts restarts or reloads.
  [[nodiscard]] std::uint64_t node_seed(Party party, std::uint32_t life) const;

 private:
  void plan_servers();
  void plan_cohort(std::uint32_t cohort);
  void add_contacts(ViewerPlan& plan, Random& draws) const;
  void plan_leaves(std::uint32_t cohort, std::uint32_t first_viewer);
  [[nodiscard]] ViewerPlan plan_viewer(std::uint32_t cohort, const WaveSpec& wave,
                                       const std::vector<double>& home_weights) const;
  [[nodiscard]] bool inside_one_site(Party server, Party other_server) const;
  [[nodiscard]] SitePlan way_to_core(Party server) const;

  Scenario scenario_;
  std::uint64_t seed_;
  bool adds_core_delay_ = true;
  std::vector<Lecture> lectures_;
  std::vector<Duration> encoder_rtts_;
  std::vector<SitePlan> sites_;
  std::vector<RelayPlan> relays_;
  std::vector<std::uint32_t> positions_;
  std::vector<ViewerPlan> viewers_;
  std::vector<GroupPlan> groups_;
};

}  // namespace holdfast::inline lab
