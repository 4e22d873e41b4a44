#include "service/control_server/forum_desk.h"

#include "service/control_server/routes.h"
#include "service/server/once_ready.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kSheetPeriod = 250ms;
// A relay waits 3 s. Under overload, some calls are turned away so that the rest are answered in that time.
constexpr Duration kLongestWaitForATurn = 1500ms;
constexpr Duration kLongestWaitForACopy = 2500ms;
constexpr std::size_t kMostWaitingBytes = std::size_t{64} << 20;
// A relay reads 8 MiB, and calls again for the rest.
constexpr std::size_t kSheetsInAReply = 100;

}  // namespace

ForumDesk::ForumDesk(const std::string& database, const Board& board, const CopyDesk* copies)
    : board_(board), copies_(copies), catalogue_(database), started_at_(monotonic_now()) {
  sheets_.publish(std::make_shared<Sheets>());
  thread_ = std::jthread([this](const std::stop_token& stop) { work(stop); });
}

HttpResponse ForumDesk::answer(const HttpRequest& request) {
  const std::scoped_lock lock(mutex_);
  if (waiting_bytes_ + request.body.size() > kMostWaitingBytes || waiting_.size() >= 2 * kMaxHosts)
    return plain(503, "too many posts wait for the database already");
  waiting_bytes_ += request.body.size();
  waiting_.push_back({request.body, request.is_abandoned, monotonic_now(), {}});
  called_.notify_one();
  return once_ready(waiting_.back().response.get_future());
}

std::uint64_t ForumDesk::news_of(const std::vector<LectureId>& lectures) const {
  const std::shared_ptr<const Sheets> sheets = sheets_.get();
  std::uint64_t sum = 0;
  for (const LectureId id : lectures) sum += sheets->contains(id) ? sheets->at(id)->head.revision : 0;
  return sum;
}

void ForumDesk::work(const std::stop_token& stop) {
  for (Instant read_at = kLongAgo; !stop.stop_requested();) {
    if (monotonic_now() >= read_at + kSheetPeriod) {
      read_sheets();
      read_at = monotonic_now();
    }
    if (std::vector<Caller> callers = next_callers(); !callers.empty()) serve(std::move(callers));
    std::unique_lock lock(mutex_);
    called_.wait_for(lock, stop, read_at + kSheetPeriod - monotonic_now(),
                     [this] { return !waiting_.empty(); });
  }
}

std::vector<ForumDesk::Caller> ForumDesk::next_callers() {
  std::vector<Caller> callers;
  for (std::size_t weight = 0; weight < kMostWeightAtOnce;) {
    std::unique_lock lock(mutex_);
    if (waiting_.empty()) break;
    Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_bytes_ -= next.body.size();
    lock.unlock();
    if (next.is_abandoned() || monotonic_now() > next.came_at + kLongestWaitForATurn) {
      next.response.set_value(plain(503, "its database is behind with the posts"));
      continue;
    }
    try {
      ForumCall call = read_forum_call(next.body);
      ++weight;
      for (const StudentPost& post : call.posts) weight += post.weight();
      callers.push_back({std::move(next), std::move(call), {}});
    } catch (const std::invalid_argument& error) {
      next.response.set_value(plain(400, error.what()));
    }
  }
  return callers;
}

// A catalogue that was restored would not know a poll, its counts, or a student's first answer.
bool ForumDesk::may_lack_rows() const {
  return copies_ != nullptr && (monotonic_now() < started_at_ + 2 * kHostReportPeriod ||
                                copies_->may_lack(CopyPart::kStudents, board_.view().hosts));
}

void ForumDesk::store(std::vector<Caller>& callers) {
  const std::shared_ptr<const Bulletin> bulletin = board_.bulletin();
  const auto is_revoked = [&](std::uint64_t id) { return bulletin->revocations.shuts_out(RevocationId{id}); };
  std::vector<StudentPost> posts;
  std::vector<wire::ForumReceipt*> places;
  for (auto& [waiting, call, reply] : callers) {
    reply.receipts.reserve(call.posts.size());
    for (StudentPost& each : call.posts) {
      reply.receipts.push_back({each.post.topic, each.post.is_question(), PostOutcome::kRevoked});
      if (std::ranges::any_of(each.revocation_ids, is_revoked)) continue;
      each.post.late += monotonic_now() - waiting.came_at;
      posts.push_back(std::move(each));
      places.push_back(&reply.receipts.back());
    }
  }
  if (posts.empty()) return;
  // It would not know who is revoked, or whether names are kept.
  if (bulletin->revision == 0) throw std::runtime_error("it has yet to read its catalogue");
  if (may_lack_rows()) throw std::runtime_error("it may have yet to take its catalogue back from a copy");
  std::vector<wire::ForumReceipt> receipts;
  catalogue_.transact(
      [&] { receipts = catalogue_.forums(board_.time()).take_posts(posts, bulletin->takes_attendance); });
  catalogue_.await_standby();
  for (std::size_t at = 0; at < receipts.size(); ++at) *places[at] = receipts[at];
}

void ForumDesk::serve(std::vector<Caller> callers) try {
  store(callers);
  const std::shared_ptr<const Sheets> sheets = sheets_.get();
  for (auto& [waiting, call, reply] : callers) {
    for (const auto& [id, revision] : call.revisions) {
      if (!sheets->contains(id) || reply.sheets.size() == kSheetsInAReply) continue;
      if (sheets->at(id)->head.revision > revision) reply.sheets[id] = *sheets->at(id);
    }
    HttpResponse response{.content_type = "application/json", .body = write_forum_reply(reply)};
    if (copies_ != nullptr && !call.posts.empty())
      response = copies_->confirm(std::move(response), waiting.came_at + kLongestWaitForACopy);
    waiting.response.set_value(std::move(response));
  }
} catch (const std::runtime_error& error) {
  for (Caller& caller : callers) caller.waiting.response.set_value(plain(503, error.what()));
}

void ForumDesk::read_sheets() try {
  const std::shared_ptr<const Bulletin> bulletin = board_.bulletin();
  const std::shared_ptr<const Sheets> last = sheets_.get();
  if (bulletin->lectures.empty() && last->empty()) return;
  auto next = std::make_shared<Sheets>();
  ForumTables tables = catalogue_.forums(board_.time());
  for (const auto& [id, revision] : tables.shown_revisions()) {
    if (!bulletin->lectures.contains(id)) continue;
    const bool is_known = last->contains(id) && last->at(id)->head.revision == revision;
    if (!is_known && may_lack_rows()) return;
    (*next)[id] = is_known ? last->at(id) : std::make_shared<Sheet>(tables.sheet(id));
  }
  sheets_.publish(std::move(next));
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the helm tells of a failing database
}

}  // namespace holdfast::inline service
