#include "core/forum/relay_forum.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr Duration kCallSpacing = 200ms;
constexpr Duration kRestAfterFailure = 500ms;
// A student who is still there sends it again.
constexpr Duration kLongestHold = 1h;
// No viewer confirms a sheet. It is sent again soon if its poll has changed, and then for newcomers.
// In a large class a few on lossy links miss four in a row.
constexpr Duration kFirstRepeat = 200ms;
constexpr Duration kQuickRepeatsLast = 1s;
constexpr Duration kLongestRepeat = 2s;
constexpr Duration kVotesShowAfter = 1s;
constexpr std::size_t kMostOwed = 200'000;
constexpr double kMessagesWorthAWake = 80;

wire::ForumTexts texts_that_fit(const Sheet& sheet, const std::vector<wire::TextKey>& wanted) {
  constexpr std::size_t kHeadBytes = 2;
  constexpr std::size_t kBytesOfAKey = 11;
  wire::ForumTexts answer;
  std::size_t bytes = kHeadBytes;
  for (const wire::TextKey& key : wanted) {
    const auto found = sheet.texts.find(key);
    if (found == sheet.texts.end() || bytes + kBytesOfAKey + found->second.size() > kMaxMessageBytes)
      continue;
    bytes += kBytesOfAKey + found->second.size();
    answer.texts.emplace_back(*found);
  }
  return answer;
}

}  // namespace

bool RelayForum::on_viewer_message(Instant now, ConnectionId connection, Speaker speaker, ByteView message) {
  Connection& from = connections_[connection];
  if (!from.allowance.try_spend(now, 1)) {
    ++counts_.dropped;
    return false;
  }
  due_at_ = now;
  const auto on_post = [&](const wire::ForumPost& post) {
    if (!from.browser) from.browser = post.browser;
    if (speaker.student.empty()) speaker.student = student_at(*from.browser);
    take_post(now, connection,
              {speaker.lecture, std::move(speaker.student), std::move(speaker.revocation_ids), post});
  };
  const auto on_request = [&](const wire::ForumRequest& request) {
    from.wanted = request.wanted;
    owe({speaker.lecture, connection});
  };
  return wire::dispatch<wire::ForumPost>(message, on_post) ||
         wire::dispatch<wire::ForumRequest>(message, on_request);
}

void RelayForum::take_post(Instant now, ConnectionId connection, StudentPost post) {
  const wire::ForumPost& said = post.post;
  PostOutcome fault = said.is_question() ? fault_of_text(said.text) : PostOutcome::kPending;
  if (said.topic == TopicId{}) fault = PostOutcome::kUnknown;
  if (!has_control_) fault = PostOutcome::kNotOffered;
  if (fault != PostOutcome::kPending) {
    ++counts_.refused;
    owe({post.lecture, connection, {{said.topic, said.is_question(), fault, said.choice}}});
  } else if (!queue_.add(now, connection, std::move(post))) {
    ++counts_.dropped;
  }
}

void RelayForum::owe(const Owed& owed) {
  if (owed_.size() < kMostOwed) return owed_.push_back(owed);
  ++counts_.dropped;
}

void RelayForum::on_reply(Instant now, std::optional<ForumReply> reply) {
  due_at_ = now;
  if (const auto posts = std::exchange(posts_in_call_, {}); !reply || reply->receipts.size() != posts) {
    next_call_at_ = now + kRestAfterFailure;
    return;
  }
  for (const wire::ForumReceipt& receipt : reply->receipts) {
    ++(receipt.outcome == PostOutcome::kStored ? counts_.stored : counts_.refused);
    const auto [lecture, connections] = queue_.pop();
    for (const ConnectionId connection : connections) owe({lecture, connection, receipt});
  }
  for (auto& [id, sheet] : reply->sheets) take_sheet(now, id, std::move(sheet));
}

void RelayForum::take_sheet(Instant now, LectureId id, Sheet sheet) {
  Lecture& lecture = lectures_[id];
  const wire::ForumSheet& last = lecture.sheet.head;
  if (sheet.head.revision <= last.revision) return;
  if (last.revision == 0 || sheet.head.poll != last.poll) {
    lecture.next_round_at = now;
    lecture.interval = kFirstRepeat;
    lecture.quick_repeats = kQuickRepeatsLast / kFirstRepeat;
  } else if (sheet.head.questions != last.questions) {
    lecture.next_round_at = std::min(lecture.next_round_at, lecture.round_at + kVotesShowAfter);
  }
  lecture.sheet = std::move(sheet);
}

void RelayForum::keep_house(Instant now, std::uint64_t news) {
  for (; !posts_in_call_ && queue_.longest_wait(now) > kLongestHold; queue_.pop()) ++counts_.dropped;
  if (news == 0 && lectures_.empty()) return;
  const std::vector<LectureId> carried = host_.lectures();
  std::erase_if(lectures_, [&](const auto& each) { return std::ranges::count(carried, each.first) == 0; });
  std::uint64_t own = 0;
  for (const auto& [id, lecture] : lectures_) own += lecture.sheet.head.revision;
  is_behind_ = news != 0 && news != own;
  due_at_ = now;
}

void RelayForum::pay(Instant now, const Owed& owed) {
  if (owed.receipt) return host_.send(now, owed.lecture, owed.connection, wire::write(*owed.receipt).view());
  const auto lecture = lectures_.find(owed.lecture);
  const auto asker = connections_.find(owed.connection);
  if (lecture == lectures_.end() || asker == connections_.end()) return;
  const wire::ForumTexts answer =
      texts_that_fit(lecture->second.sheet, std::exchange(asker->second.wanted, {}));
  if (!answer.texts.empty()) host_.send(now, owed.lecture, owed.connection, wire::write(answer).view());
}

bool RelayForum::send_next(Instant now) {
  if (!owed_.empty()) {
    pay(now, owed_.front());
    owed_.pop_front();
    return true;
  }
  for (auto& [id, lecture] : lectures_) {
    if (lecture.untold.empty()) continue;
    host_.send(now, id, lecture.untold.back(), wire::write(lecture.sheet.head).view());
    lecture.untold.pop_back();
    return true;
  }
  // Only now, so that no lecture's round waits for two of another's.
  bool has_begun = false;
  for (auto& [id, lecture] : lectures_) {
    if (now < lecture.next_round_at) continue;
    lecture.untold = host_.seats(id);
    lecture.round_at = now;
    lecture.next_round_at = now + lecture.interval;
    if (--lecture.quick_repeats <= 0) lecture.interval = std::min(2 * lecture.interval, kLongestRepeat);
    has_begun = true;
  }
  return has_begun;
}

Instant RelayForum::send_what_fits(Instant now) {
  while (now >= host_.link_idle_from() && pace_.tokens(now) >= 1 && send_next(now)) pace_.spend(now, 1);
  Instant due = owed_.empty() ? kNever : now;
  for (const auto& [id, lecture] : lectures_)
    due = std::min(due, lecture.untold.empty() ? lecture.next_round_at : now);
  return std::max({due, host_.link_idle_from(), pace_.ready_at(kMessagesWorthAWake)});
}

Instant RelayForum::call_if_due(Instant now) {
  if (posts_in_call_ || (queue_.size() == 0 && !is_behind_)) return kNever;
  if (now < next_call_at_) return next_call_at_;
  ForumCall call{.posts = queue_.batch(now)};
  for (const LectureId id : host_.lectures())
    call.revisions[id] = lectures_.contains(id) ? lectures_.at(id).sheet.head.revision : 0;
  posts_in_call_ = call.posts.size();
  is_behind_ = false;
  next_call_at_ = call.posts.size() < queue_.size() ? now : now + kCallSpacing;
  host_.call_control(std::move(call));
  return kNever;
}

Instant RelayForum::poll(Instant now) {
  if (now >= due_at_) due_at_ = std::min(call_if_due(now), send_what_fits(now));
  return due_at_;
}

}  // namespace holdfast::inline core
