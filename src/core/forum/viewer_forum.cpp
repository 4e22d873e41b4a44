#include "core/forum/viewer_forum.h"

#include <set>

namespace holdfast::inline core {
namespace {

// Between two messages.
constexpr Duration kSpacing = 100ms;
// A receipt takes about half of the first. Two losses still leave it within 2 s.
constexpr Duration kFirstWait = 600ms;
constexpr Duration kLongestWait = 4s;
// A relay answers for texts at once, and no poll is shown without them. On the worst links a sixth of the
// tries fail, so a large class needs many.
constexpr Duration kQuickWait = 200ms;
constexpr int kQuickRequests = 7;
constexpr std::size_t kMostSheets = 128;

}  // namespace

bool ViewerForum::Repeats::try_now(Instant now, ConnectionId connection, int quick_tries) {
  if (std::exchange(connection_, connection) == connection && now < due_at_) return false;
  const int slow_tries = tries_++ - quick_tries;
  due_at_ =
      now + (slow_tries < 0 ? kQuickWait : std::clamp(slow_tries * kFirstWait, kFirstWait, kLongestWait));
  return true;
}

void ViewerForum::post(Instant now, wire::ForumPost post) {
  const auto is_the_same = [&](const Pending& each) {
    return each.post.topic == post.topic && each.post.is_question() == post.is_question();
  };
  if (std::ranges::any_of(pending_, is_the_same)) return;
  PostOutcome fault = post.is_question() ? fault_of_text(post.text) : PostOutcome::kPending;
  if (pending_.size() >= kMostPendingPosts) fault = PostOutcome::kTooFast;
  if (fault != PostOutcome::kPending)
    return receipts_.push_back({post.topic, post.is_question(), fault, post.choice});
  const Instant made_at = now - post.late;
  pending_.push_back({std::move(post), made_at, {}});
  wake(now);
}

void ViewerForum::on_message(Instant now, ByteView message) {
  wire::dispatch<wire::ForumReceipt, wire::ForumSheet, wire::ForumTexts>(
      message, [&](const auto& each) { take(now, each); });
}

void ViewerForum::take(Instant /*now*/, const wire::ForumReceipt& receipt) {
  const auto is_its_post = [&](const Pending& each) {
    return each.post.topic == receipt.topic && each.post.is_question() == receipt.is_question;
  };
  if (receipt.outcome == PostOutcome::kPending || std::erase_if(pending_, is_its_post) == 0) return;
  receipts_.push_back(receipt);
  if (receipt.outcome > PostOutcome::kNotOffered) receipts_.back().outcome = PostOutcome::kUnknown;
}

void ViewerForum::take(Instant now, const wire::ForumSheet& head) {
  if (!sheets_.empty() && head.revision <= sheets_.back().head.revision) return;
  if (sheets_.size() == kMostSheets) sheets_.pop_back();
  has_news_ = has_news_ || sheets_.empty();
  sheets_.push_back({head, now});
  wake(now);
}

void ViewerForum::take(Instant now, const wire::ForumTexts& texts) {
  const std::vector<wire::TextKey> wanted = lacking();
  for (const auto& [key, text] : texts.texts) {
    if (std::ranges::count(wanted, key) == 0) continue;
    texts_.emplace(key, text);
    requests_ = {};
    has_news_ = true;
    wake(now);
  }
}

void ViewerForum::wake(Instant now) {
  deadline_ = std::min(deadline_, std::max(now, sent_at_ + kSpacing));
}

// A relay has only the newest sheet's.
std::vector<wire::TextKey> ViewerForum::lacking() const {
  if (sheets_.empty()) return {};
  std::vector<wire::TextKey> keys = texts_named_by(sheets_.back().head);
  std::erase_if(keys, [this](const wire::TextKey& key) { return texts_.contains(key); });
  return keys;
}

void ViewerForum::show_what_is_due(Instant now, Duration shift) {
  const std::size_t before = sheets_.size();
  while (sheets_.size() > 1 && now >= sheets_[1].at + shift) sheets_.pop_front();
  if (sheets_.size() == before) return;
  has_news_ = true;
  std::set<wire::TextKey> named;
  for (const Arrival& sheet : sheets_) {
    for (const wire::TextKey& key : texts_named_by(sheet.head)) named.insert(key);
  }
  std::erase_if(texts_, [&](const auto& each) { return !named.contains(each.first); });
}

std::optional<wire::Writer> ViewerForum::next_message(Instant now, const Seat& seat) {
  for (auto each = pending_.begin(); each != pending_.end(); ++each) {
    if (!each->repeats.try_now(now, seat.connection)) continue;
    each->post.late = std::min<Duration>(now - each->made_at + seat.shift, 1h);
    std::rotate(each, each + 1, pending_.end());
    return wire::write(pending_.back().post);
  }
  const wire::ForumRequest request{lacking()};
  if (request.wanted.empty() || !requests_.try_now(now, seat.connection, kQuickRequests)) return std::nullopt;
  return wire::write(request);
}

std::optional<wire::Writer> ViewerForum::poll(Instant now, const Seat& seat) {
  if (now < deadline_) return std::nullopt;
  show_what_is_due(now, seat.shift);
  const bool has_work = !pending_.empty() || sheets_.size() > 1 || !lacking().empty();
  deadline_ = has_work ? now + kSpacing : kNever;
  if (seat.connection == ConnectionId{}) return std::nullopt;
  std::optional<wire::Writer> message = next_message(now, seat);
  if (message) sent_at_ = now;
  return message;
}

std::optional<Sheet> ViewerForum::take_sheet() {
  if (!std::exchange(has_news_, false)) return std::nullopt;
  Sheet sheet{sheets_.front().head, {}};
  for (const wire::TextKey& key : texts_named_by(sheet.head)) {
    if (const auto found = texts_.find(key); found != texts_.end()) {
      sheet.texts.insert(*found);
    } else if (key.topic == sheet.head.poll.topic) {
      sheet.head.poll = {};
    }
  }
  std::erase_if(sheet.head.questions,
                [&](const wire::ShownQuestion& each) { return !sheet.texts.contains({each.topic}); });
  return sheet;
}

}  // namespace holdfast::inline core
