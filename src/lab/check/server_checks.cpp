#include "lab/check/server_checks.h"

#include <tuple>

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// A moment at which a key counts as made.
struct Making {
  TrueTime at{};
  const Key* key = nullptr;

  [[nodiscard]] bool is_held() const { return at != key->made; }
};

std::vector<Making> find_makings(const Evidence& evidence) {
  std::vector<Making> makings;
  for (const Key& key : evidence.stream.keys) {
    const TrueTime accepted = evidence.fleet.accepted_at(key);
    if (accepted == kForever) {
      continue;
    }
    makings.push_back({key.made, &key});
    for (const FaultNote* fault : evidence.world.faults_of(encoder_id(key.log->owner.encoder))) {
      const bool is_pause = pauses(*fault) || fault->kind == FaultKind::kStall;
      if (is_pause && key.made < fault->until && fault->until != kForever &&
          fault->from + evidence.clock_error < accepted) {
        makings.push_back({fault->until, &key});
      }
    }
  }
  std::ranges::stable_sort(makings, {}, &Making::at);
  return makings;
}

void judge_key_frames(const Evidence& evidence, Findings& findings) {
  const Duration error = evidence.clock_error;
  const Making* previous = nullptr;
  const std::vector<Making> makings = find_makings(evidence);
  findings.looked_at(Check::kKeyFrames, makings.size());
  for (const Making& making : makings) {
    if (previous != nullptr && previous->key != making.key) {
      const bool is_on_one_clock =
          making.key->log == previous->key->log && !making.is_held() && !previous->is_held();
      if (making.at - previous->at + (is_on_one_clock ? Duration{} : error) < kKeySpacing) {
        findings.add(Rule::kKeySpacing, making.at, "a key frame was made {} ms after the one before{}",
                     (making.at - previous->at) / 1ms,
                     making.is_held() || previous->is_held()
                         ? ", counting from the end of the pause that held one up"
                         : "");
      }
    }
    previous = &making;
    if (evidence.world.is_described() &&
        std::ranges::any_of(evidence.world.start->key_free, [&](TimeSpan span) {
          return making.at >= span.from + error && making.at <= span.until - error;
        })) {
      findings.add(Rule::kKeyFree, making.at, "a key frame was made inside key_free_s");
    }
  }
}

void judge_rate(RelayId relay, std::vector<TrueTime> sent, std::size_t most, const char* whither,
                Findings& findings) {
  std::ranges::sort(sent);
  for (std::size_t index = most; index < sent.size(); ++index) {
    if (const Duration taken = sent[index] - sent[index - most]; taken < 1s) {
      findings.add(Rule::kMessageRate, sent[index], "relay {} sent {} messages {} in {} ms", raw(relay),
                   most + 1, whither, taken / 1ms);
    }
  }
}

void judge_merging(RelayId id, const RelayHistory& relay, Findings& findings) {
  std::vector<TrueTime> all;
  std::map<std::uint32_t, std::vector<TrueTime>> by_peer;
  for (const ScannedLog* log : relay.logs) {
    for (const UpwardMessage& message : log->sent_upward) {
      all.push_back(message.at);
      by_peer[message.peer].push_back(message.at);
    }
  }
  findings.looked_at(Check::kMerging, all.size());
  judge_rate(id, std::move(all), kMaxUpwardPerSecond, "upward", findings);
  for (auto& [peer, sent] : by_peer) {
    judge_rate(id, std::move(sent), kMaxReportsPerSecond, "to one parent", findings);
  }
}

// Until a run's first declaration, its first key stands in for the common frame.
void judge_common_age(const Evidence& evidence, Findings& findings) {
  const Stream& stream = evidence.stream;
  std::vector<std::pair<TrueTime, TrueTime>> renewals{
      {evidence.world.run.from, evidence.world.run.from},
      {std::min(evidence.world.run.until, evidence.world.lecture_end()), kForever}};
  for (const Declaration& declaration : stream.declarations) {
    renewals.emplace_back(declaration.at, stream.frames[declaration.frame].captured);
  }
  for (const Key& key : stream.keys) {
    if (key.starts_run) {
      renewals.emplace_back(key.made, key.made);
    }
  }
  std::ranges::sort(renewals);
  std::vector<TimeSpan> excused = evidence.fleet.populated().holes({-kForever, kForever});
  std::set<std::uint32_t> lost_encoders;
  for (const FaultNote* fault : evidence.world.all_server_faults) {
    // A server that is lost for good is no longer one of the fleet's, unless it was the last encoder.
    const bool is_lost = fault->until == kForever && (fault->kind == FaultKind::kKill || pauses(*fault));
    if (is_lost && fault->target == FaultTarget::kEncoder) {
      lost_encoders.insert(fault->id);
    }
    const bool is_replaced = is_lost && lost_encoders.size() < evidence.world.start->encoders;
    excused.push_back({fault->from - evidence.clock_error,
                       (is_replaced ? fault->from + kMaxCommonAge : fault->until) + evidence.clock_error});
  }
  const SpanSet unjudged(std::move(excused));
  TrueTime newest = -kForever;
  for (std::size_t index = 0; index + 1 < renewals.size(); ++index) {
    newest = std::max(newest, renewals[index].second);
    const TimeSpan stale{std::max(renewals[index].first, newest + kMaxCommonAge), renewals[index + 1].first};
    for (const TimeSpan& span : unjudged.holes(stale)) {
      findings.add(Rule::kCommonAge, span.from, "the newest common frame grew {} ms old",
                   whole_ms(span.until - newest));
    }
  }
}

}  // namespace

void judge_servers(const Evidence& evidence, Findings& findings) {
  judge_key_frames(evidence, findings);
  for (const auto& [id, relay] : evidence.fleet.relays()) {
    judge_merging(id, relay, findings);
  }
  if (evidence.world.is_described()) {
    judge_common_age(evidence, findings);
  }
}

}  // namespace holdfast::inline lab::check
