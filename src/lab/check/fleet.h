#pragma once

#include <map>
#include <set>
#include <vector>

#include "lab/check/block.h"
#include "lab/check/traces.h"

namespace holdfast::inline lab::check {

struct RelayHistory {
  std::vector<ScannedLog*> logs;
  std::vector<const Session*> sessions;  // oldest first
  std::vector<Feed> counted_parents;     // one after another
  std::vector<Feed> feeds;               // by their start, with no time between them
  std::vector<Feed> leaders;             // whose stream it carries, one after another
  SpanSet with_old_leader;               // while that is not the fleet's newest leader
  std::vector<Feed> old_leaders;         // each from its replacement until this relay passes on a later run
  // On it, on the relays above it, and on the links between them.
  std::vector<Block> blocks;         // of the stream, while they act on every parent's path
  std::vector<Block> report_blocks;  // on the path of its reports
};

// The relays' logs joined up: who fed whom, which faults reached whom, and which views each declaration
// counts.
class Fleet {
 public:
  Fleet(const World& world, const Stream& stream, std::vector<ScannedLog>& logs, Duration clock_error,
        Findings& findings);

  [[nodiscard]] const std::map<RelayId, RelayHistory>& relays() const { return relays_; }
  [[nodiscard]] const std::vector<Block>& blocks_of(RelayId relay) const;
  [[nodiscard]] const std::vector<Block>& report_blocks_of(RelayId relay) const;
  // On the encoder that leads, and on its standby while it is needed.
  [[nodiscard]] const std::vector<Block>& source_blocks() const { return source_blocks_; }
  // Those do not reach a relay while it carries another leader's stream.
  [[nodiscard]] const SpanSet& with_old_leader(RelayId relay) const;
  // When a relay first accepted it, or kForever.
  [[nodiscard]] TrueTime accepted_at(const Key& key) const;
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
  void take_parents_word(const ScannedLog& parent);
  // Its last use that began by `at`.
  [[nodiscard]] Session* find_session(SessionId id, TrueTime at) const;
  void follow(const std::vector<Citation>& cited, const Descent& descent, Findings& findings);

  const World& world_;
  Duration clock_error_;
  std::map<RelayId, RelayHistory> relays_;
  std::unordered_map<SessionId, std::vector<Session*>> sessions_;
  KeyUses keys_;
  std::vector<Block> source_blocks_;
  SpanSet populated_;
};

}  // namespace holdfast::inline lab::check
