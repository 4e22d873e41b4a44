#pragma once

#include <map>
#include <vector>

#include "check/span_set.h"
#include "check/traces.h"

namespace holdfast::check {

// A fault, for as long as it acted on a stream.
struct Block {
  TimeSpan span;
  const FaultNote* fault = nullptr;
};

struct RelayHistory {
  std::vector<ScannedLog*> logs;
  std::vector<const Session*> sessions;  // oldest first
  std::vector<Block> blocks;             // on it, on the relays above it, and on the links between them
};

// The relays' logs joined up: who fed whom, which faults reached whom, and which views each declaration
// counts.
class Fleet {
 public:
  Fleet(const World& world, const Stream& stream, std::vector<ScannedLog>& logs, Duration clock_error,
        Findings& findings);

  [[nodiscard]] const std::map<RelayId, RelayHistory>& relays() const { return relays_; }
  [[nodiscard]] const std::vector<Block>& blocks_of(RelayId relay) const;
  // While anyone was a member.
  [[nodiscard]] const SpanSet& populated() const { return populated_; }

 private:
  struct Descent {
    std::uint32_t declaration = 0;
    TrueTime at{};
    RelayId parent = kRoot;
    Duration round_trip{};
    int depth = 0;
  };

  void close_dead_logs(RelayHistory& relay);
  void end_sessions(const std::vector<SessionEnd>& ends);
  void collect_blocks(RelayId relay, TimeSpan span, int depth, std::vector<Block>& out) const;
  void follow(const std::vector<Citation>& cited, const Descent& descent, Findings& findings);

  const World& world_;
  Duration clock_error_;
  std::map<RelayId, RelayHistory> relays_;
  std::unordered_map<SessionId, Session*> sessions_;
  SpanSet populated_;
};

}  // namespace holdfast::check
