#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <vector>

#include "lab/check/check.h"

namespace holdfast {

inline constexpr Epoch kEpoch{0xe1};
inline constexpr ViewerId kAnn{0xa0};  // viewer 0
inline constexpr ViewerId kBob{0xb0};  // viewer 1
inline constexpr SessionId kSession0{0x50};
inline constexpr SessionId kSession1{0x51};
inline constexpr std::uint32_t kKeyBytes = 125000;

// Which log an event goes to.
enum Log : std::uint8_t {
  kEncoder,
  kRelay0,
  kRelay1,
  kViewers,
  kNextEncoder,
  kNextRelay0,
  kRelay2,
  kLogCount
};

LogOwner owner_of(Log log);

struct Line {
  Log log{};
  TrueTime at{};
  Event event;
};

using Match = std::function<bool(const Line&)>;

// The records of a flawless run of 20 s, to be spoiled by hand. Ann and Bob watch through relay 0, and relay
// 1 stands by. Frames 1, 9, 17 ... are the spine, and the rest predict from it. After its capture a frame is
// made at 2 ms, sent at 10, confirmed at 15, heard at 20, reported at 25, declared at 28 and displayed at 30.
class Script {
 public:
  static constexpr std::uint64_t kFrames = 599;

  Script();

  static TrueTime captured(std::uint64_t frame) { return TrueTime{frame * 100'000 / 3}; }
  static Event about(EventKind kind, ViewerId viewer, std::uint64_t frame);

  void add(Log log, TrueTime at, const Event& event) { lines.push_back({log, at, event}); }
  void erase(const Match& match);
  void edit(const Match& match, const std::function<void(Line&)>& change);
  FaultNote& fault(FaultKind kind, FaultTarget target, std::uint32_t id, TrueTime from, TrueTime until);

  // Takes away Ann's pictures strictly between two frames, and moves the later one so that the gap is exactly
  // `gap`.
  void freeze(std::uint64_t from_frame, Duration gap);
  // Ann has no seat before `frame`, whose join key starts her watch. She asks at `asked`.
  void join_late(TrueTime asked, std::uint64_t frame);
  // Ann is served by relay 1 from `frame` on, and is a member there from `promoted`.
  void move(std::uint64_t frame, TrueTime promoted);
  // Relay 1 turns Ann away, and she gives up her seat and takes that for her answer.
  void turn_away(TrueTime at);
  void make_join_key(std::uint64_t frame);
  void send_join_key(Log relay, std::uint64_t frame);

  [[nodiscard]] Records records() const;
  [[nodiscard]] Report judge(Duration clock_error = {}) const;
  // The names of the checks that fail.
  [[nodiscard]] std::vector<std::string_view> failing(Duration clock_error = {}) const;

  std::vector<Line> lines;
  RunStartNote start{.scenario = "script", .seed = 1};
  RunEndNote end{20s};
  std::vector<RelayNote> relays;
  std::vector<ViewerNote> viewers;
  std::vector<LifeNote> lives;
  std::vector<FaultNote> faults;
  std::vector<LabNote> other_notes;
  bool is_described = true;

 private:
  void add_frame(std::uint64_t frame);
};

// Events of one kind, about one viewer if it is given, and about frames in an inclusive range if that is.
Match is(EventKind kind, ViewerId viewer = {}, std::uint64_t first = 0, std::uint64_t last = 0);
Match during(Log log, TrueTime from, TrueTime until);

template <typename... Names>
auto fails(Names... names) {
  return testing::ElementsAre(names...);
}

}  // namespace holdfast
