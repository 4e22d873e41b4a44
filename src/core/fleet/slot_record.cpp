#include "core/fleet/slot_record.h"

#include <utility>

#include "core/base/loopback.h"

namespace holdfast::inline core {
namespace {

// Once a move is this old, its news is repeated only so often. It shares a relay's few messages upward.
constexpr Duration kOldNews = 1s;

}  // namespace

SlotRecord::SlotRecord(std::string stream, std::uint8_t slot, const Address& named)
    : stream_(std::move(stream)), slot_(slot), named_(named), holder_{.host = named} {}

void SlotRecord::on_name_changed(const Address& named) {
  if (std::exchange(named_, named) == named) return;
  if (holder_.host == Address{}) holder_.host = named;
  due_at_ = kLongAgo;
}

void SlotRecord::hear(Instant now, const Address& from, const wire::SlotNews& news) {
  using enum wire::Speaker;
  const Address sender = news.is_question || news.asked == Address{} ? from : news.asked;
  const Address holder = news.speaker == kHolder ? sender
                         : from == Address{}     ? news.holder.host
                                                 : as_named_by(from, news.holder.host);
  if (news.holder.generation > holder_.generation) {
    if (holder != holder_.host) former_ = holder_.host;
    holder_ = {news.holder.generation, holder};
    moved_at_ = now;
    holders_word_ = {};
    asked_since_ = kNever;
    due_at_ = now;
  }
  // Only an answer shows that the host can be reached at that address.
  if (news.speaker == kHolder && news.holder.generation == holder_.generation && sender == news.asked)
    on_holders_word(now, sender, {now, now - news.uptime, news.life});

  const std::optional<wire::Appointment> known = successor(now);
  if (news.successor.generation <= holder_.generation || news.successor_age >= kEncoderSilence) return;
  if (!known || news.successor.generation > known->generation) {
    successor_ = {news.successor.generation,
                  news.speaker == kSuccessor ? sender : as_named_by(from, news.successor.host)};
    due_at_ = now;
  }
  if (news.successor.generation == successor_.generation)
    successor_heard_at_ = std::max(successor_heard_at_, now - news.successor_age);
}

// The name may lead to the same process by another address, to the encoder after a restart elsewhere, or to a
// second host that was given the same generation. Of two that both run, the older one stays.
void SlotRecord::on_holders_word(Instant now, const Address& host, const Word& word) {
  if (host == holder_.host) holders_word_ = word;
  if (host == holder_.host || host != named_) return;
  const bool is_silent = now - std::max(holders_word_.at, std::min(asked_since_, now)) >= kEncoderSilence;
  const bool has_answered = now - holders_word_.at < kEncoderSilence;
  const Duration head_start = holders_word_.started_at - word.started_at;
  const bool goes_first = std::chrono::abs(head_start) > kEncoderSilence ? head_start > Duration{}
                                                                         : word.life <= holders_word_.life;
  if (is_silent || (has_answered && goes_first)) {
    holder_.host = host;
    holders_word_ = word;
    asked_since_ = kNever;
    due_at_ = now;
  } else if (has_answered) {
    twin_ = host;
  }
}

std::optional<wire::Appointment> SlotRecord::successor(Instant now) const {
  if (successor_.generation <= holder_.generation || now - successor_heard_at_ >= kEncoderSilence)
    return std::nullopt;
  return successor_;
}

bool SlotRecord::is_moving(Instant now) const {
  return now - moved_at_ < kOldNews || successor(now) || is_name_in_doubt();
}

wire::SlotNews SlotRecord::news(Instant now) const {
  wire::SlotNews news{.stream = stream_, .slot = slot_, .holder = holder_};
  if (const std::optional<wire::Appointment> next = successor(now)) {
    news.successor = *next;
    news.successor_age = now - successor_heard_at_;
  }
  return news;
}

std::vector<SlotRecord::Letter> SlotRecord::take_letters(Instant now) {
  const bool has_news = holder_.generation > 0 || successor(now) || is_name_in_doubt();
  due_at_ = has_news ? now + (is_moving(now) ? kHelloInterval : kOldNews) : kNever;
  asked_since_ = is_name_in_doubt() ? std::min(asked_since_, now) : kNever;
  std::vector<Letter> letters;
  for (const Address& host : {holder_.host, named_, former_}) {
    if (!has_news || host == Address{} || std::ranges::count(letters, host, &Letter::to) > 0) continue;
    wire::SlotNews& letter = letters.emplace_back(Letter{host, news(now)}).news;
    letter.asked = host;
    letter.is_question = is_name_in_doubt();
    letter.is_to_twin = host == twin_;
  }
  twin_.reset();
  return letters;
}

}  // namespace holdfast::inline core
