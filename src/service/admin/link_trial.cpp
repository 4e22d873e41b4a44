#include "service/admin/link_trial.h"

#include <algorithm>
#include <utility>

#include "core/base/saturating.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kTrainLength = 64;
// A short queue drops the end of a train, though it would pass a paced stream.
constexpr std::size_t kFewestArrivals = kTrainLength / 4;
constexpr Duration kLongestTrain = 200ms;
constexpr Duration kRetryAfter = 900ms;
constexpr Duration kRateMemory = 4s;
// For repairs, sound and headers.
constexpr double kOverhead = 1.25;
// A faster train is too short to time, and the way between two encoders need not be as wide as a leader's.
constexpr double kMostKbps = 30'000;

}  // namespace

void LinkProver::note_need(Instant now, std::uint64_t stream_bytes, std::uint32_t copies) {
  const auto made =
      static_cast<double>(minus_or_zero(stream_bytes, std::exchange(stream_bytes_, stream_bytes)));
  const Duration span = now - std::exchange(counted_at_, now).value_or(now);
  // Until the relays have found the next leader, they are at neither.
  if (copies > 0) copies_ = copies;
  bytes_per_second_ +=
      (made - bytes_per_second_ * to_seconds(span)) / to_seconds(std::max(span, kRateMemory));
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, bytes_per_second_);
}

void LinkProver::on_turn(const wire::HeartbeatStamp& own, bool leads, const Address& peer, ServerPort& port) {
  if (leads) {
    passes_ = 0;
    unanswered_.reset();
    return;
  }
  if (!is_in_doubt() || (unanswered_ && own.uptime - unanswered_->uptime < kRetryAfter)) return;
  if (std::exchange(unanswered_, own)) passes_ = 0;
  const double kbps = std::min(kOverhead * peak_bytes_per_second_ * copies_ * 8 / 1000, kMostKbps);
  const wire::LinkTrial trial{.train = own,
                              .needed_kbps = static_cast<std::uint32_t>(kbps),
                              .filler = std::string(wire::LinkTrial::kFillerBytes, '\0')};
  for (std::size_t sent = 0; sent < kTrainLength; ++sent) send_message(port, peer, SessionId{}, trial);
}

void LinkProver::on_pass(const wire::LinkPass& pass) {
  if (pass.train != unanswered_) return;
  unanswered_.reset();
  ++passes_;
}

void LinkJudge::on_trial(Instant now, const Address& from, const wire::LinkTrial& trial) {
  if (std::exchange(train_, trial.train) != trial.train) arrivals_.clear();
  needed_kbps_ = trial.needed_kbps;
  from_ = from;
  if (arrivals_.size() < kTrainLength) arrivals_.push_back(now);
}

void LinkJudge::on_turn(Instant now, ServerPort& port) {
  if (arrivals_.empty() || (arrivals_.size() < kTrainLength && now - arrivals_.front() < kLongestTrain))
    return;
  const std::vector<Instant> arrivals = std::exchange(arrivals_, {});
  if (arrivals.size() < kFewestArrivals) return;
  // A shaper lets the first few through at once, so only the second half is timed.
  const std::size_t timed = arrivals.size() / 2;
  const double seconds = to_seconds(arrivals.back() - arrivals[arrivals.size() - 1 - timed]);
  if (static_cast<double>(timed * kMaxMessageBytes * 8) >= seconds * needed_kbps_ * 1000)
    send_message(port, from_, SessionId{}, wire::LinkPass{train_});
}

}  // namespace holdfast::inline service
