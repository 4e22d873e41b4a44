#include "service/control_server/copy_desk.h"

#include <boost/asio/post.hpp>
#include <ranges>

#include "control/steering/keepers.h"
#include "service/control_server/routes.h"
#include "service/server/log.h"
#include "service/server/once_ready.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

using Verb = CopyTask::Verb;
using Parts = CatalogueCopy::Parts;

constexpr Duration kRound = 100ms;
// A keeper with nothing to do is answered after so long, or as soon as there is something. Its host's exit
// waits for that.
constexpr Duration kLongestHold = 150ms;
constexpr Duration kHungAfter = 2s;
constexpr Duration kCallLasts = 5s;
constexpr Duration kHostsAreHeard = 2 * kHostReportPeriod;
constexpr Duration kFailureLasts = 1min;
// A keeper on control's own machine guards only against the loss of one file, so nobody waits long for it.
constexpr Duration kLongestWaitAtHome = 500ms;

std::uint64_t size_in(const CopyFiles& files, const std::string& name) {
  return files.contains(name) ? files.at(name) : 0;
}

bool has(const CopyFiles& files, const CatalogueCopy::File& file) {
  return size_in(files, file.name) >= file.size;
}

bool has_base(const CopyFiles& files, const CatalogueCopy::Part& part) {
  return part.is_whole && !part.has_gap && has(files, part.base);
}

// In the order in which changes wait for them.
std::vector<CatalogueCopy::File> files_of(const Parts& parts) {
  return {parts[0].last_log, parts[0].log, parts[1].last_log, parts[1].log, parts[0].base, parts[1].base};
}

HttpResponse held(HttpResponse response, const CatalogueCopy& copy, std::uint64_t version, Instant until) {
  if (copy.version() != version || monotonic_now() >= until) return response;
  return {.later = [response, &copy, version, until] { return held(response, copy, version, until); }};
}

}  // namespace

CopyDesk::CopyDesk(EventLoop& loop, const ControlSettings& settings, const std::string& database,
                   Board& board)
    : board_(board),
      copy_(std::make_shared<CatalogueCopy>(database, settings.signing_keys.at(0))),
      catalogue_(database),
      started_at_(monotonic_now()),
      kept_at_(started_at_),
      is_empty_(catalogue_.revisions().bulletin == 0) {
  for (const std::string& key : settings.signing_keys) seals_.push_back(copy_seal(key));
  watch_sqlite(database, copy_);
  for (const CopyPart part : {CopyPart::kTimetable, CopyPart::kStudents}) {
    makers_.emplace_back(loop, 5 * kRound,
                         [part, copy = copy_, own = std::shared_ptr(open_database(database)),
                          stop = stop_.get_token()](bool /*is_asked*/) {
                           copy->keep_up(part, *own, stop);
                           return SideThread::Sequel();
                         });
  }
  chooser_ = std::jthread([this](const std::stop_token& stop) {
    while (sleep_until(stop, monotonic_now() + kRound)) choose();
  });
}

CopyDesk::~CopyDesk() {
  stop_.request_stop();
}

void CopyDesk::choose() {
  const HeardHosts hosts = board_.view().hosts;
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  std::erase_if(failed_at_, [now](const auto& each) { return each.second < now - kFailureLasts; });
  std::set<HostId> present;
  for (const auto& [id, since] : keepers_) {
    present.insert(id);
    // One whose disk hangs reports on, and calls no more.
    const Instant called_at = std::max(since, callers_.contains(id) ? callers_.at(id).heard_at : kLongAgo);
    if (called_at < now - kHungAfter) failed_at_[id] = now;
  }
  const auto failed = std::views::keys(failed_at_);
  const std::set<HostId> chosen =
      choose_keepers(hosts, board_.machine(), present, {failed.begin(), failed.end()});
  std::erase_if(keepers_, [&](const auto& each) { return !chosen.contains(each.first); });
  for (const HostId id : chosen) keepers_.try_emplace(id, now);
  elsewhere_.clear();
  for (const auto& [id, host] : hosts) {
    if (could_keep_elsewhere(host, board_.machine())) elsewhere_.insert(id);
  }
  std::string trouble = fault(now);
  for (const auto& [id, host] : hosts) {
    if (!is_awaited(host) || !host.is_lost()) continue;
    trouble = "Its catalogue was lost, and " + format_host_id(id) +
              " has a copy. Start that host, or retire it if its disk is lost too.";
  }
  board_.note_copy_fault(std::move(trouble));
}

// With the lock held.
std::string CopyDesk::fault(Instant now) {
  const Parts parts = copy_->parts();
  if (elsewhere_.empty() || is_kept(std::exchange(last_parts_, parts))) kept_at_ = now;
  if (kept_at_ < now - kCallLasts)
    return "No other machine takes a copy of its catalogue, so no change is confirmed.";
  for (const auto& [id, caller] : callers_) {
    if (caller.unreadable.empty() || caller.heard_at < now - kCallLasts) continue;
    return "The copy of its catalogue on " + format_host_id(id) +
           " is damaged, or is of a key that "
           "control.signing_keys lacks. Add that key, or delete " +
           *caller.unreadable.begin() + " there.";
  }
  return "";
}

// With the lock held.
bool CopyDesk::is_kept(const Parts& since) const {
  return std::ranges::any_of(callers_, [&](const auto& each) {
    return (elsewhere_.empty() || elsewhere_.contains(each.first)) &&
           each.second.heard_at > monotonic_now() - kCallLasts && has_everything(each.second, since);
  });
}

bool CopyDesk::is_keeper(HostId host) const {
  const std::scoped_lock lock(mutex_);
  return keepers_.contains(host);
}

// With the lock held.
bool CopyDesk::is_awaited(const HeardHost& host) const {
  return is_empty_ && host.report.offer.has_copy && !host.is_retired &&
         !callers_.contains(host.report.offer.id);
}

bool CopyDesk::may_lack(CopyPart part, const HeardHosts& hosts) const {
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(hosts, [&](const auto& each) {
    const auto caller = callers_.find(each.first);
    if (caller == callers_.end()) {
      return is_awaited(each.second) || (each.second.has_reported && each.second.report.offer.has_copy &&
                                         now < started_at_ + kCallLasts);
    }
    const Caller& keeper = caller->second;
    // Counts would be short, so a keeper that falls silent is awaited until it is retired.
    if (part == CopyPart::kStudents) return keeper.hands_in && !each.second.is_retired;
    return keeper.hands_in_timetable && keeper.heard_at > now - kCallLasts;
  });
}

HttpResponse CopyDesk::answer(const HttpRequest& request) {
  std::packaged_task<HttpResponse()> task([this, request, until = monotonic_now() + kLongestHold] {
    try {
      if (request.is_abandoned()) return plain(503, "its caller has given up");
      const std::uint64_t version = copy_->version();
      const CopyTask next = serve(read_copy_call(request.body));
      const HttpResponse response{.content_type = "application/octet-stream", .body = write_copy_task(next)};
      return next.verb == Verb::kNone ? held(response, *copy_, version, until) : response;
    } catch (const std::invalid_argument& error) {
      return plain(400, error.what());
    } catch (const std::runtime_error& error) {
      return plain(503, error.what());
    }
  });
  const std::shared_future<HttpResponse> response = task.get_future();
  boost::asio::post(thread_, [own = std::move(task)]() mutable { own(); });
  response.wait_for(1ms);
  return once_ready(response);
}

bool CopyDesk::take_back(const CopyCall& call) {
  const CopyPiece& piece = call.piece;
  const OpenedRows opened = open_rows(seals_, piece);
  catalogue_.transact([&] {
    catalogue_.take_rows(opened.rows);
    catalogue_.copied().cover(piece.file, piece.offset, opened.end);
  });
  taken_at_ = monotonic_now();
  if (piece.offset == 0 && !opened.rows.empty()) {
    log_event(LogLevel::kWarn, "catalogue taken back from a copy",
              {{"host", format_host_id(call.host)}, {"file", piece.file}});
  }
  return !opened.is_damaged;
}

// Newer files first, and a log before its base, so that no lecture opens as it was booked before a change.
std::optional<CopyTask> CopyDesk::next_to_take(const Caller& caller) {
  for (const auto& [name, size] : caller.files | std::views::reverse) {
    const std::uint64_t covered = catalogue_.copied().covered(name);
    if (covered < size && !caller.unreadable.contains(name) && !caller.read_out.contains(name))
      return CopyTask{Verb::kRead, {name, covered}};
  }
  return std::nullopt;
}

// With the lock held.
std::optional<CopyTask> CopyDesk::next_to_remove(HostId host, const Caller& caller,
                                                 const Parts& parts) const {
  const bool keeps = keepers_.contains(host);
  const auto has_all = [&](HostId keeper) {
    return callers_.contains(keeper) && callers_.at(keeper).had_all_at > std::max(taken_at_, caller.kept_at);
  };
  if (keeps ? caller.had_all_at != caller.heard_at
            : keepers_.empty() || !std::ranges::all_of(std::views::keys(keepers_), has_all))
    return std::nullopt;
  for (const auto& [name, size] : caller.files) {
    const bool is_wanted = keeps && std::ranges::count(files_of(parts), name, &CatalogueCopy::File::name) > 0;
    if (!is_wanted && !caller.unreadable.contains(name)) return CopyTask{Verb::kRemove, {name}};
  }
  return std::nullopt;
}

// One keeper may have handed in all that a silent one has. Only this thread changes the callers.
void CopyDesk::note_who_is_read_out() {
  for (auto& [id, caller] : callers_) {
    if (!caller.hands_in || next_to_take(caller)) continue;
    const std::scoped_lock lock(mutex_);
    caller.hands_in = false;
  }
}

CopyTask CopyDesk::serve(const CopyCall& call) {
  // Only this thread changes a caller.
  std::unique_lock lock(mutex_);
  if (callers_.size() >= kMaxHosts && !callers_.contains(call.host)) return {};
  Caller caller = callers_.contains(call.host) ? callers_.at(call.host) : Caller{};
  lock.unlock();
  caller.files = call.files;
  std::erase_if(caller.unreadable, [&](const std::string& name) { return !call.files.contains(name); });
  if (const CopyPiece& piece = call.piece; !piece.file.empty()) {
    if (!take_back(call)) caller.unreadable.insert(piece.file);
    if (piece.bytes.size() < kCopyPieceBytes) caller.read_out.insert(piece.file);
  }
  std::optional<CopyTask> task = next_to_take(caller);
  caller.hands_in = task.has_value();
  caller.hands_in_timetable = task && task->piece.file.starts_with(kCopyParts[0]);
  if (!task) note_who_is_read_out();
  const Parts parts = copy_->parts();
  const std::vector<CatalogueCopy::File> wanted = files_of(parts);
  const auto lacked = std::ranges::find_if(wanted, [&](const auto& file) { return !has(call.files, file); });
  caller.heard_at = monotonic_now();
  const bool has_bases = has_base(call.files, parts[0]) && has_base(call.files, parts[1]);
  if (!task && has_bases && lacked == wanted.end()) caller.had_all_at = caller.heard_at;
  caller.has_had_timetable =
      has_base(call.files, parts[0]) || (caller.has_had_timetable && !parts[0].has_gap);
  lock.lock();
  const bool keeps = keepers_.contains(call.host);
  if (call.has_failed) failed_at_[call.host] = caller.heard_at;
  if (keeps) caller.kept_at = caller.heard_at;
  if (!keeps) caller.has_had_timetable = false;
  if (call.piece.file.starts_with(kCopyParts[0]) && !caller.hands_in_timetable && caller.unreadable.empty())
    is_empty_ = false;
  callers_[call.host] = caller;
  if (!task) task = next_to_remove(call.host, caller, parts);
  const bool do_all_have_it = std::ranges::all_of(std::views::keys(keepers_), [&](HostId id) {
    return callers_.contains(id) && std::ranges::all_of(parts, [&](const CatalogueCopy::Part& part) {
             return has_base(callers_.at(id).files, part);
           });
  });
  lock.unlock();
  if (keeps && do_all_have_it) copy_->drop_last_logs(parts);
  // What is taken back is logged anew, and that goes first. So no change waits for years of attendance.
  const bool is_urgent = lacked != wanted.end() && lacked->name != parts[1].base.name;
  if (!keeps || lacked == wanted.end() || (task && (!is_urgent || caller.hands_in_timetable)))
    return task.value_or(CopyTask{});
  CopyPiece piece = copy_->folder().read(lacked->name, size_in(call.files, lacked->name));
  piece.bytes.resize(std::min<std::uint64_t>(piece.bytes.size(), lacked->size - piece.offset));
  return {Verb::kAppend, std::move(piece)};
}

// With the lock held.
bool CopyDesk::has_everything(const Caller& keeper, const Parts& since) const {
  const Parts now = copy_->parts();
  for (std::size_t at = 0; at < now.size(); ++at) {
    const CatalogueCopy::Part& then = since.at(at);
    const bool has_newest_base = has_base(keeper.files, now.at(at));
    // The commit may have been just before that log began.
    const bool is_in_log =
        !then.has_gap && has(keeper.files, then.log) && (has_newest_base || has(keeper.files, then.last_log));
    const bool is_in_base = now.at(at).log.name != then.log.name && has_newest_base;
    if (!is_in_log && !is_in_base) return false;
  }
  // A repeat writes nothing, and its first try may have been before this process began.
  return keeper.has_had_timetable;
}

HttpResponse CopyDesk::confirm(HttpResponse stored, Instant deadline) const {
  return confirm(std::move(stored), copy_->parts(), monotonic_now(), deadline);
}

HttpResponse CopyDesk::confirm(HttpResponse stored, const Parts& since, Instant stored_at,
                               Instant deadline) const {
  if (stored.later) stored = stored.later();
  if (!stored.later) {
    const std::scoped_lock lock(mutex_);
    const Instant now = monotonic_now();
    // Just after its start it may not have heard of other machines yet.
    const bool is_alone = elsewhere_.empty() && now > started_at_ + kHostsAreHeard;
    const bool has_waited = keepers_.empty() || now >= std::min(deadline, stored_at + kLongestWaitAtHome);
    if (stored.status / 100 != 2 || (is_alone && has_waited) ||
        ((is_alone || !elsewhere_.empty()) && is_kept(since)))
      return stored;
    if (now >= deadline && !elsewhere_.empty()) {
      return plain(
          503,
          "that is stored, but no other machine has a copy of it yet, so the loss of the control host "
          "would undo it; repeat this");
    }
  }
  return {.later = [this, stored = std::move(stored), since, stored_at, deadline] {
    return confirm(stored, since, stored_at, deadline);
  }};
}

}  // namespace holdfast::inline service
