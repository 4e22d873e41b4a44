#include "lab/check/link_checks.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "lab/check/span_set.h"

namespace holdfast::inline lab::check {
namespace {

// What a seat must have of the link, as README.md words it.
constexpr double kSeatOverRate = 1.25;
constexpr double kDenseSeatUpkeepMbps = 0.1;
constexpr double kBytesPerKbit = 125;
constexpr double kRounding = 1e-3;
// A capture's time is recorded by another clock than the encoder's own.
constexpr Duration kTimingSlack = 5ms;
// From an encoder to the first viewer of a relay.
constexpr Duration kFirstFramesTake = 100ms;

double seat_mbps(const Promise& promise) {
  if (promise.guaranteed_kbps == 0) return kSeatOverRate * promise.max_kbps / 1000;
  return kSeatOverRate * promise.guaranteed_kbps / 1000 + kDenseSeatUpkeepMbps;
}

// The dense lectures that have frames waiting share all that the other seats leave, by their own seats.
class Replay {
 public:
  Replay(const RelayNote& relay, std::span<const LinkChecks::Lecture> lectures, Findings& findings)
      : relay_(relay), lectures_(lectures), findings_(findings), loads_(lectures.size()) {}

  void take(const LinkChecks::Happening& happening) {
    carry(to_seconds(happening.at - std::exchange(at_, happening.at)));
    happening.bytes > 0 ? take_frame(happening) : take_seats(happening);
  }

 private:
  struct Load {
    double seats = 0;
    double waiting_bytes = 0;  // for each seat
    Duration longest_lag{};    // of the frames since none waited
  };

  [[nodiscard]] double bytes_per_second(std::size_t lecture) const {
    return lectures_[lecture].promise.guaranteed_kbps * kBytesPerKbit;
  }
  [[nodiscard]] double frames_mbps(std::size_t lecture) const {
    return loads_[lecture].seats * kSeatOverRate * lectures_[lecture].promise.guaranteed_kbps / 1000;
  }

  void carry(double seconds) {
    while (seconds > 0 && !busy_.empty()) {
      double busy_mbps = kRounding;
      double first_done = HUGE_VAL;  // at the guaranteed rate
      for (const std::size_t lecture : busy_) {
        busy_mbps += frames_mbps(lecture);
        first_done = std::min(first_done, loads_[lecture].waiting_bytes / bytes_per_second(lecture));
      }
      const double speed = std::max(1.0, (relay_.egress_mbps - seats_mbps_ + frames_mbps_) / busy_mbps);
      const double served = std::min(first_done, seconds * speed);
      seconds = served < first_done ? 0 : seconds - served / speed;
      for (const std::size_t lecture : busy_)
        loads_[lecture].waiting_bytes -= served * bytes_per_second(lecture);
      std::erase_if(busy_, [&](std::size_t lecture) { return loads_[lecture].waiting_bytes < kRounding; });
    }
  }

  void take_seats(const LinkChecks::Happening& change) {
    frames_mbps_ -= frames_mbps(change.lecture);
    loads_[change.lecture].seats += change.seats;
    frames_mbps_ += frames_mbps(change.lecture);
    seats_mbps_ += change.seats * seat_mbps(lectures_[change.lecture].promise);
    if (change.seats > 0 && frames_mbps_ > kRounding && seats_mbps_ > relay_.egress_mbps + kRounding) {
      findings_.add(Rule::kOverLink, at_,
                    "relay {} gave seats that need {:.1f} Mbit/s, and its link has {:g}", raw(relay_.relay),
                    seats_mbps_, relay_.egress_mbps);
    }
  }

  // The window is kept by the times of capture, so frames that took long to code may bunch up by that much.
  void take_frame(const LinkChecks::Happening& frame) {
    Load& load = loads_[frame.lecture];
    if (load.seats < kRounding) return;
    if (std::ranges::count(busy_, frame.lecture) == 0) {
      busy_.push_back(frame.lecture);
      load = {load.seats};
    }
    load.waiting_bytes += frame.bytes;
    load.longest_lag = std::max(load.longest_lag, frame.lag);
    const LinkChecks::Lecture& lecture = lectures_[frame.lecture];
    const double bunched =
        bytes_per_second(frame.lecture) * to_seconds(load.longest_lag - frame.lag + kTimingSlack);
    findings_.looked_at(Check::kJoin);
    if (load.waiting_bytes > lecture.promise.window_bytes + bunched) {
      findings_.add(Rule::kOverdrawn, at_, "{} had {:.0f} bytes waiting at relay {}, over its window of {}",
                    lecture.name.empty() ? "the lecture" : lecture.name, load.waiting_bytes,
                    raw(relay_.relay), lecture.promise.window_bytes);
    }
  }

  const RelayNote& relay_;
  std::span<const LinkChecks::Lecture> lectures_;
  Findings& findings_;
  std::vector<Load> loads_;
  std::vector<std::size_t> busy_;
  TrueTime at_{};
  double seats_mbps_ = 0;
  double frames_mbps_ = 0;  // what of that is for the frames of dense lectures
};

}  // namespace

void LinkChecks::add(const std::string& name, const Evidence& evidence, const Occupancy& occupancy) {
  lectures_.push_back({name, evidence.stream.promise});
  for (const auto& [relay, record] : evidence.fleet.relays()) {
    for (const auto& [at, seats] : occupancy.changes_at(relay))
      relays_[relay].push_back({.at = at, .lecture = lectures_.size() - 1, .seats = seats});
    if (evidence.stream.promise.guaranteed_kbps == 0) continue;
    for (const ScannedLog* log : record.logs) add_frames(evidence, relay, *log);
  }
}

// Those of each run, for as long as the relay followed it and could be heard. No key can be fitted.
void LinkChecks::add_frames(const Evidence& evidence, RelayId relay, const ScannedLog& log) {
  std::vector<TimeSpan> faults;
  for (const FaultNote* fault : evidence.world.faults_of(relay)) faults.push_back(span_of(*fault));
  const SpanSet blocked(std::move(faults));
  for (const Frame& frame : evidence.stream.frames) {
    const RunUse& use = log.runs_sent[frame.run];
    if (is_key(frame.kind) || frame.bytes == 0 || frame.made > use.newest_made ||
        frame.made < std::max(use.first_sent - kFirstFramesTake, log.written.from) ||
        blocked.contains(frame.made))
      continue;
    relays_[relay].push_back({.at = frame.made,
                              .lecture = lectures_.size() - 1,
                              .bytes = static_cast<double>(frame.bytes),
                              .lag = frame.made - frame.captured});
  }
}

void LinkChecks::judge(const World& world, Findings& findings) const {
  if (std::ranges::all_of(lectures_, [](const Lecture& each) { return each.promise.guaranteed_kbps == 0; }))
    return;
  for (auto [relay, happenings] : relays_) {
    const auto note = world.relays.find(relay);
    if (note == world.relays.end() || note->second->egress_mbps == 0) continue;
    // A seat that changes hands is given up first.
    std::ranges::stable_sort(happenings, {},
                             [](const Happening& each) { return std::pair(each.at, each.seats); });
    Replay replay(*note->second, lectures_, findings);
    for (const Happening& happening : happenings) replay.take(happening);
  }
}

}  // namespace holdfast::inline lab::check
