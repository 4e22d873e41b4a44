#include "service/admin/link_trial.h"

#include <algorithm>
#include <utility>

#include "core/base/saturating.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMostJudges = 4;
// Each judge answers each train, and has few messages upward to spare.
constexpr Duration kTrainSpacing = 50ms;
// Of datagrams to one judge.
constexpr double kShortestTrain = 16;
constexpr double kLongestTrain = 64;
constexpr Duration kLongestArrival = 200ms;
constexpr Duration kLongestAnswer = 1s;
constexpr int kTrainsInTrial = 16;
constexpr int kTrainsForABucket = 112;
// An empty bucket makes every train slow, and a busy relay only a few.
constexpr int kSlowBehindABucket = 6;
// One slow train may have met a busy relay, and one failed trial a relay that has just died.
constexpr int kTellingFailures = 2;
constexpr Duration kRestAfterFailure = 700ms;
// A stream takes seconds to grow, and trials without a break would fill a link that the leader shares.
constexpr Duration kRestAfterPass = 5s;
// The burst that makes a new peak needs all of such a link.
constexpr Duration kRestAfterGrowth = 2s;
// A link can fail after its trial.
constexpr Duration kProofLasts = 5min;
// A process that stands still keeps its turn.
constexpr Duration kLongestWaitForTurn = 60s;
constexpr Duration kRateMemory = 4s;
// For repairs, sound and headers.
constexpr double kOverhead = 1.25;
// A train that is spread out still leaves this much faster than the stream would.
constexpr double kSpreadSpeed = 1.5;
constexpr Duration kLongestSpread = 40ms;
constexpr double kGrowthWorthATrial = 1.2;
// A faster train is too short to time.
constexpr double kMostKbps = 30'000;
constexpr double kDatagramKbits = kMaxMessageBytes * 8 / 1000.0;

// Trains that are sized by the need overfill a link that is too thin, and the leader may share it. So such a
// link gets only one of the shortest trains in each trial, until that is fast.
bool is_probing(int failed_trials, int fast_trains) {
  return failed_trials >= kTellingFailures && fast_trains == 0;
}

}  // namespace

void LinkProver::note_need(Instant now, std::uint64_t stream_bytes, std::uint32_t copies) {
  const auto made =
      static_cast<double>(minus_or_zero(stream_bytes, std::exchange(stream_bytes_, stream_bytes)));
  const Duration span = now - std::exchange(counted_at_, now).value_or(now);
  // Until the relays have found the next leader, they are at neither.
  if (copies > 0) copies_ = copies;
  bytes_per_second_ +=
      (made - bytes_per_second_ * to_seconds(span)) / to_seconds(std::max(span, kRateMemory));
  own_peak_kbps_ = std::max(own_peak_kbps_, static_cast<std::uint32_t>(bytes_per_second_ * 8 / 1000));
}

double LinkProver::needed_kbps() const {
  return std::min(kOverhead * std::max(own_peak_kbps_, peers_peak_kbps_) * copies_, kMostKbps);
}

void LinkProver::forget() {
  relays_.clear();
  trial_.reset();
  proven_kbps_.reset();
  rests_until_ = {};
  waits_since_.reset();
}

std::optional<Duration> LinkProver::poll(const wire::HeartbeatStamp& own, ServerPort& port) {
  if (trial_) {
    if (const std::optional<Duration> due = send_train(own.uptime, port)) return due;
    if (const std::optional<Duration> due = await_trains(own.uptime)) return due;
  }
  if (!trial_) {
    const bool is_proven = proven_kbps_ && !has_met_bucket_ && own.uptime < proven_at_ + kProofLasts &&
                           needed_kbps() <= kGrowthWorthATrial * *proven_kbps_;
    if (is_proven) rests_until_ = std::max(rests_until_, own.uptime + kRestAfterGrowth);
    if (is_proven || relays_.empty()) return std::nullopt;
    if (own.uptime < rests_until_) return rests_until_;
    std::optional<TrialTurn> turn = takes_turns_ ? TrialTurn::take() : std::nullopt;
    waits_since_ = waits_since_.value_or(own.uptime);
    if (takes_turns_ && !turn && own.uptime < *waits_since_ + kLongestWaitForTurn)
      return rests_until_ = own.uptime + kRestAfterFailure / 3;
    begin(std::move(turn));
  }
  plan_train(own);
  return send_train(own.uptime, port).value_or(own.uptime + kTrainSpacing);
}

// Other relays judge each new attempt, so that no few with thin links of their own decide.
void LinkProver::begin(std::optional<TrialTurn> turn) {
  waits_since_.reset();
  trial_ = Trial{.turn = std::move(turn),
                 .kbps = needed_kbps(),
                 .is_spread = failed_trials_ % 2 == 1,
                 .last_train = kTrainsForABucket};
  const std::size_t first = static_cast<std::size_t>(failed_trials_) * kMostJudges;
  for (std::size_t place = 0; place < std::min(relays_.size(), kMostJudges); ++place)
    trial_->judges.push_back(relays_[(first + place) % relays_.size()]);
}

void LinkProver::plan_train(const wire::HeartbeatStamp& own) {
  const std::size_t judges = trial_->judges.size();
  trial_->sent = 0;
  trial_->unjudged.push_back({own, std::vector<std::optional<bool>>(judges)});
  const double kbps = needed_kbps() / static_cast<double>(judges);
  const double longest = is_probing(failed_trials_, trial_->fast_trains) ? kShortestTrain : kLongestTrain;
  const double length =
      std::clamp(kOverhead * kbps * to_seconds(kTrainSpacing) / kDatagramKbits, kShortestTrain, longest);
  const double room = trial_->asks_for_room ? length * kDatagramKbits / to_seconds(kTrainSpacing) : 0;
  trial_->datagram = {.train = own,
                      .length = static_cast<std::uint8_t>(length),
                      .needed_kbps = static_cast<std::uint32_t>(kbps + room)};
  trial_->spread = {};
  if (!trial_->is_spread || trial_->asks_for_room) return;
  trial_->spread =
      std::min(kLongestSpread, from_seconds(length * kDatagramKbits / (kSpreadSpeed * kbps + 1)));
}

std::optional<Duration> LinkProver::send_train(Duration uptime, ServerPort& port) {
  wire::LinkTrial& datagram = trial_->datagram;
  const std::size_t judges = trial_->judges.size();
  const std::size_t count = datagram.length * judges;
  for (std::size_t& sent = trial_->sent; sent < count; ++sent) {
    const Duration due = datagram.train.uptime + trial_->spread * std::int64_t(sent) / std::int64_t(count);
    if (due > uptime) return due;
    datagram.judge = static_cast<std::uint8_t>(sent % judges);
    // Datagrams of one size cross the kernel as one, and a shaper would let all of them through in no time.
    datagram.filler.resize(wire::LinkTrial::kFillerBytes - (count - 1 - sent) / judges);
    send_message(port, trial_->judges[datagram.judge], SessionId{}, datagram);
  }
  return std::nullopt;
}

std::optional<bool> LinkProver::Train::outcome() const {
  if (2 * std::ranges::count(was_fast, true) > std::ssize(was_fast)) return true;
  if (2 * std::ranges::count(was_fast, false) >= std::ssize(was_fast)) return false;
  return std::nullopt;
}

std::optional<Duration> LinkProver::await_trains(Duration uptime) {
  const Duration next_at = trial_->datagram.train.uptime + kTrainSpacing;
  if (uptime < next_at) return next_at;
  while (trial_ && !trial_->unjudged.empty()) {
    const Duration left_at = trial_->unjudged.front().stamp.uptime;
    const std::optional<bool> outcome = trial_->unjudged.front().outcome();
    if (!outcome && uptime < left_at + kLongestAnswer) {
      // If each waited for a far relay's answer, a policer's bucket would fill again meanwhile.
      // Nor is a train that was cut short judged before the next comes.
      const Duration slack = kTrainSpacing / 2 + (trial_->had_room ? kTrainSpacing : Duration{});
      const bool is_on_its_way =
          trial_->fast_trains > 0 && uptime - left_at < trial_->round_trip.value_or(Duration{}) + slack;
      return is_on_its_way ? std::nullopt : std::optional(left_at + kLongestAnswer);
    }
    trial_->unjudged.pop_front();
    count_train(uptime, outcome.value_or(false));
  }
  return std::nullopt;
}

void LinkProver::count_train(Duration uptime, bool was_fast) {
  if (trial_->fast_trains >= kTrainsInTrial) return count_later_train(uptime, was_fast);
  ++(was_fast ? trial_->fast_trains : trial_->slow_trains);
  if (trial_->slow_trains >= kTellingFailures || is_probing(failed_trials_, trial_->fast_trains))
    return end(uptime, false);
  if (trial_->fast_trains < kTrainsInTrial) return;
  if (!has_met_bucket_ && takes_turns_ && (!trial_->turn || trial_->turn->is_in_crowd()))
    return end(uptime, true);
  if (!has_met_bucket_) prove(uptime);
  trial_->asks_for_room = true;
}

void LinkProver::count_later_train(Duration uptime, bool was_fast) {
  trial_->had_room = trial_->had_room || (was_fast && trial_->asks_for_room);
  trial_->slow_in_a_row = was_fast ? 0 : trial_->slow_in_a_row + 1;
  if (was_fast && ++trial_->fast_trains >= trial_->last_train) return end(uptime, true);
  if (trial_->asks_for_room && trial_->slow_in_a_row >= kTellingFailures) {
    // The link is narrow, or a bucket is empty. A few more trains tell whether what is left would do.
    trial_->asks_for_room = false;
    trial_->unjudged.clear();
    trial_->last_train = trial_->fast_trains + 2 * kTellingFailures;
  }
  if (trial_->slow_in_a_row < kSlowBehindABucket) return;
  has_met_bucket_ = true;
  end(uptime, false);
}

void LinkProver::prove(Duration uptime) {
  proven_kbps_ = trial_->kbps;
  proven_at_ = uptime;
  failed_trials_ = 0;
  has_met_bucket_ = false;
}

void LinkProver::end(Duration uptime, bool has_passed) {
  if (has_passed) {
    prove(uptime);
  } else if (++failed_trials_ >= kTellingFailures) {
    proven_kbps_.reset();
  }
  trial_.reset();
  rests_until_ = uptime + (has_passed ? kRestAfterPass : kRestAfterFailure);
}

void LinkProver::on_verdict(Duration uptime, const wire::LinkVerdict& verdict) {
  if (!trial_) return;
  const auto train = std::ranges::find(trial_->unjudged, verdict.train, &Train::stamp);
  if (train == trial_->unjudged.end() || verdict.judge >= train->was_fast.size()) return;
  train->was_fast[verdict.judge] = verdict.was_fast;
  trial_->round_trip = std::min(uptime - train->stamp.uptime, trial_->round_trip.value_or(Duration::max()));
}

std::optional<wire::LinkVerdict> LinkJudge::on_trial(Instant now, const wire::LinkTrial& trial) {
  if (trial.train.life == newest_.train.life && trial.train.uptime <= newest_.train.uptime) {
    if (trial.train == newest_.train && !arrivals_.empty()) arrivals_.push_back(now);
    return take_verdict(now);
  }
  const std::optional<wire::LinkVerdict> verdict = close_train();
  newest_ = trial;
  arrivals_ = {now};
  return verdict;
}

std::optional<wire::LinkVerdict> LinkJudge::take_verdict(Instant now) {
  const bool is_arriving =
      !arrivals_.empty() && arrivals_.size() < newest_.length && now - arrivals_.front() < kLongestArrival;
  return is_arriving ? std::nullopt : close_train();
}

std::optional<wire::LinkVerdict> LinkJudge::close_train() {
  if (arrivals_.empty()) return std::nullopt;
  const std::vector<Instant> arrivals = std::exchange(arrivals_, {});
  // A shaper lets the first few through at once, so only the second half is timed.
  const std::size_t timed = arrivals.size() / 2;
  const double seconds = to_seconds(arrivals.back() - arrivals[arrivals.size() - 1 - timed]);
  return wire::LinkVerdict{
      .train = newest_.train,
      .judge = newest_.judge,
      .was_fast = kOverhead * static_cast<double>(arrivals.size()) >= newest_.length &&
                  static_cast<double>(timed) * kDatagramKbits >= seconds * newest_.needed_kbps};
}

}  // namespace holdfast::inline service
