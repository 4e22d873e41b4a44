#include "service/control_link/control_link.h"

#include <atomic>
#include <boost/asio/ip/host_name.hpp>
#include <condition_variable>
#include <fstream>
#include <mutex>
#include <set>
#include <sstream>

#include "control/bulletin/bulletin_changes.h"
#include "control/bulletin/control_key.h"
#include "control/bulletin/merging.h"
#include "control/plan/durable_file.h"
#include "service/control_link/copy_keeper.h"
#include "service/server/log.h"
#include "service/server/server_basics.h"
#include "transport/net/clock.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kLongestCause = 400;
// A host whose loop stands still falls silent, as one does that stands still altogether.
constexpr Duration kReportLasts = 2s;
// A control host of release 0.6.0 takes no lecture back from an older bulletin.
constexpr Duration kLongestHandingBack = 2s;
// A bulletin is stored before it is followed, unless the disk takes longer than this.
constexpr Duration kLongestWaitForDisk = 1s;
constexpr Duration kDiskFailsAfter = 5s;
constexpr unsigned kUpToDate = 204;
constexpr unsigned kUnreadable = 400;
constexpr unsigned kControlIsBehind = 409;

std::filesystem::path file_of(const ServerSettings& settings, HostId id) {
  if (settings.state_dir.empty()) return {};
  return std::filesystem::path(settings.state_dir) / (format_host_id(id) + ".bulletin");
}

// A control host of release 0.6.0 hands out each revision without the fields that it does not know.
std::pair<std::uint64_t, bool> rank_of(const Bulletin& bulletin) {
  return {bulletin.revision, bulletin.ends_listed_from != sys_seconds{}};
}

const char* certificate_fault(const HostReport& report) {
  const bool has_expired = report.certificate_expires != sys_seconds() &&
                           std::chrono::system_clock::now() > report.certificate_expires;
  return has_expired ? "Its certificate has expired." : "";
}

}  // namespace

struct ControlLink::Shared {
  Shared(const ServerSettings& own, HostId id)
      : settings(own), file(file_of(own, id)), is_recorder(id.kind == HostKind::kRecorder) {
    if (CopyKeeper::is_able(own)) keeper.emplace(own, id);
  }

  void load() try {
    if (!std::filesystem::exists(file)) return;
    std::ifstream(secret_file()) >> lent_secret;
    stored_secret = lent_secret;
    std::ostringstream text;
    text << std::ifstream(file, std::ios::binary).rdbuf();
    newest = std::make_shared<Bulletin>(open_bulletin(text.str(), settings.control_keys, secret()));
    set_recalled(true);
    newest_text = stored_text = std::make_shared<std::string>(text.str());
    stored = followed = newest->revision;
    revoked = newest->revocations.newest_stamp();
  } catch (const std::exception& error) {
    log_event(LogLevel::kWarn, "stored bulletin not read",
              {{"cause", error.what()}, {"effect", "it waits for the control service"}});
  }

  [[nodiscard]] std::filesystem::path secret_file() const { return file.string() + "-secret"; }

  std::string secret() {
    const std::scoped_lock lock(mutex);
    return settings.input_secret.empty() ? lent_secret : settings.input_secret;
  }

  // False if it had that one.
  bool borrow(const std::string& lent) {
    const std::scoped_lock lock(mutex);
    if (lent.empty() || std::exchange(lent_secret, lent) == lent || newest_text->empty()) return false;
    newest = std::make_shared<Bulletin>(open_bulletin(*newest_text, settings.control_keys, lent));
    return true;
  }

  // False if that changes no plan.
  bool set_recalled(bool is_recalled) {
    const std::scoped_lock lock(mutex);
    if (newest->lectures.empty() || newest->lectures.begin()->second.plan.is_recalled == is_recalled)
      return false;
    auto marked = std::make_shared<Bulletin>(*newest);
    marked->set_recalled(is_recalled);
    newest = std::move(marked);
    return true;
  }

  // Waits a moment for something to store.
  void store() {
    std::unique_lock lock(mutex);
    if (!disk_fault.empty()) changed.wait_for(lock, kHostReportPeriod, [this] { return is_closed; });
    const auto has_work = [this] { return to_store != nullptr && to_store != stored_text; };
    changed.wait_for(lock, kHostReportPeriod, [&] { return has_work() || is_closed; });
    if (!has_work()) return;
    const auto [text, revision] = std::pair(to_store, revision_to_store);
    storing_since = monotonic_now();
    lock.unlock();
    const std::string fault = write_to_disk(*text);
    lock.lock();
    storing_since = kNever;
    if (fault.empty()) std::tie(stored_text, stored) = std::pair(text, revision);
    if (std::exchange(disk_fault, fault).empty() && !fault.empty())
      log_event(LogLevel::kError, "bulletin not stored", {{"cause", fault}});
    changed.notify_all();
  }

  // Gives why it could not.
  [[nodiscard]] std::string write_to_disk(const std::string& text) try {
    if (file.empty()) return "";
    const auto replace = [](const std::filesystem::path& path, const std::string& content) {
      replace_file(path, {reinterpret_cast<const std::uint8_t*>(content.data()), content.size()});
    };
    if (const std::string lent = secret(); settings.input_secret.empty() && lent != stored_secret) {
      replace(secret_file(), lent);
      stored_secret = lent;
    }
    replace(file, text);
    return "";
  } catch (const std::runtime_error& error) {
    return std::string("It cannot store its plans in fleet.state_dir: ") + error.what();
  }

  // Control was restored, and went on before it heard of something. Its next bulletin will have that.
  bool hands_back(const Bulletin& next, Poster& control) {
    const std::shared_ptr<const Bulletin> last = held();
    if (next.revision <= last->revision) return false;
    const bool loses_revocations = !last->revocations.news_to(next.revocations, next.made_at).empty();
    if (!loses_revocations && !forgets_lectures(next, *last)) return false;
    const unsigned status = control.post("/bulletin", *shared_text()).status;
    const std::scoped_lock lock(mutex);
    if (status == kUpToDate) handed_back_at = std::min(handed_back_at, monotonic_now());
    return status != kUnreadable &&
           (loses_revocations || handed_back_at > monotonic_now() - kLongestHandingBack);
  }

  // False if it is not newer. Of the same one it keeps only the signature.
  bool take(std::string text, std::shared_ptr<const Bulletin> bulletin, Duration wait_for_disk) {
    std::unique_lock lock(mutex);
    const auto is_stale = [&] {
      return rank_of(*bulletin) < rank_of(*newest) ||
             (bulletin->revision == newest->revision && bulletin->made_at != newest->made_at);
    };
    if (is_stale() || bulletin->revision < revision_to_store) return false;
    if (to_store == nullptr || *to_store != text) to_store = std::make_shared<std::string>(std::move(text));
    const std::shared_ptr<const std::string> own_text = to_store;
    revision_to_store = bulletin->revision;
    changed.notify_all();
    const Instant now = monotonic_now();
    changed.wait_for(lock, std::min(storing_since, now) + wait_for_disk - now,
                     [&] { return stored >= bulletin->revision || !disk_fault.empty(); });
    if (is_stale()) return false;
    newest_text = own_text;
    if (bulletin->revision == revision_to_store) to_store = own_text;
    if (rank_of(*bulletin) == rank_of(*newest)) return false;
    newest = std::move(bulletin);
    handed_back_at = kNever;
    return true;
  }

  bool take(std::string text, Poster& control) {
    auto bulletin = std::make_shared<const Bulletin>(open_bulletin(text, settings.control_keys, secret()));
    // A recorder that begins late has lost the lecture's start.
    return !hands_back(*bulletin, control) &&
           take(std::move(text), std::move(bulletin),
                is_recorder ? kLongestWaitForDisk / 10 : kLongestWaitForDisk);
  }

  std::shared_ptr<const Bulletin> held() {
    const std::scoped_lock lock(mutex);
    return newest;
  }

  std::optional<HostReport> next_report() {
    const std::scoped_lock lock(mutex);
    std::optional<HostReport> next = report;
    if (!next || monotonic_now() - reported_at > kReportLasts) return std::nullopt;
    next->version = HOLDFAST_VERSION;
    next->life = life;
    next->offer.machine = machine;
    next->offer.keeps_copies = keeper.has_value();
    next->offer.borrows_secret = true;
    if (next->offer.id.kind == HostKind::kRecorder) next->offer.least_kbps = to_kbps(kLowestAllowedMbps);
    next->offer.has_copy = keeper && keeper->has_copy();
    const auto clock = std::chrono::system_clock::now();
    next->clock_ms = static_cast<std::uint64_t>(clock.time_since_epoch() / 1ms);
    next->has_campus_time = campus_origin && abs(clock - *campus_origin -
                                                 monotonic_now().time_since_epoch()) <= kClocksAgreeWithin;
    next->revision = newest->revision;
    next->revoked = newest->revocations.newest_stamp();
    next->has_yet_to_revoke = next->revoked != revoked;
    next->made_at = newest->made_at;
    next->signature = signature_of(*newest_text);
    next->kept = std::min(stored, followed);
    if (next->fault.empty()) next->fault = disk_fault;
    if (next->fault.empty() && !unreadable.empty()) next->fault = kTakesNoPlan;
    if (next->fault.empty() && storing_since < monotonic_now() - kDiskFailsAfter)
      next->fault = "Its disk is too slow to store its plans in fleet.state_dir.";
    if (next->fault.empty()) next->fault = certificate_fault(*next);
    return next;
  }

  // A bulletin in the answer is whole, though only its changes may have come.
  Poster::Answer post_report(Poster& control, const std::string& said) {
    const std::shared_ptr<const std::string> last = shared_text();
    Poster::Answer reply = control.post("/reports?changes_to=" + std::string(signature_of(*last)), said);
    if (reply.status != kChangesFollow) return reply;
    std::optional<std::string> whole = apply_changes(*last, reply.body);
    if (!whole) {
      log_event(LogLevel::kWarn, "bulletin's changes not read", {{"effect", "it asks for the whole"}});
      return control.post("/reports", said);
    }
    reply.status = 200;
    reply.body = *std::move(whole);
    return reply;
  }

  // Whether it has brought a newer bulletin, or the word that the stored one still holds.
  bool call(const std::string& address, Poster& control) try {
    const std::optional<HostReport> said = next_report();
    if (!said) return false;
    const Instant asked_at = monotonic_now();
    Poster::Answer reply = post_report(control, write_report(*said));
    if (keeper) keeper->set_wanted(reply.wants_a_keeper);
    forum_news = reply.forum_news;
    if (reply.time_ms != 0) note_time(asked_at, said->clock_ms, reply.time_ms);
    if (reply.status == kControlIsBehind) reply = control.post("/bulletin", *shared_text());
    if (reply.status != 200 && reply.status != kUpToDate)
      throw std::runtime_error(reply.body.substr(0, std::min(reply.body.find('\n'), kLongestCause)));
    const bool has_new_secret = borrow(reply.lent_secret);
    const bool is_newer = reply.status == 200 && take(std::move(reply.body), control);
    note_answer(address, asked_at, reply.is_stale);
    return is_newer || has_new_secret || set_recalled(false);
  } catch (const std::invalid_argument& error) {
    note(address, error.what(), /*is_unreadable=*/true);
    return false;
  } catch (const std::exception& error) {
    note(address, error.what());
    return false;
  }

  // Control has read its clock at some moment since it was asked.
  void note_time(Instant asked_at, std::uint64_t own_ms, std::uint64_t told_ms) {
    const auto origin = [](std::uint64_t ms, Instant at) {
      return std::chrono::sys_time<Duration>(std::chrono::milliseconds(ms)) - at.time_since_epoch();
    };
    const std::scoped_lock lock(mutex);
    campus_origin = std::clamp(campus_origin.value_or(origin(own_ms, asked_at)),
                               origin(told_ms, monotonic_now()), origin(told_ms, asked_at));
  }

  std::shared_ptr<const std::string> shared_text() {
    const std::scoped_lock lock(mutex);
    return newest_text;
  }

  // An answer may be read long after it was given, so it is only as recent as its question.
  void note_answer(const std::string& address, Instant asked_at, bool is_stale) {
    note(address, "");
    const std::scoped_lock lock(mutex);
    current.erase(address);
    if (!is_stale) current.insert(address);
    answered_at = std::max(answered_at, asked_at);
  }

  void note(const std::string& address, const std::string& trouble, bool is_unreadable = false) {
    const std::scoped_lock lock(mutex);
    unreadable.erase(address);
    if (!trouble.empty()) current.erase(address);
    if (is_unreadable) unreadable.insert(address);
    const bool is_news = !troubles.contains(address) || troubles[address].empty() != trouble.empty();
    troubles[address] = trouble;
    if (!is_news) return;
    trouble.empty()
        ? log_event(LogLevel::kInfo, "control reached", {{"address", address}})
        : log_event(LogLevel::kWarn, "control not reached", {{"address", address}, {"cause", trouble}});
  }

  const ServerSettings settings;
  const std::filesystem::path file;
  const bool is_recorder;
  const std::uint64_t life = draw_seed();
  const std::string machine = boost::asio::ip::host_name();
  std::optional<CopyKeeper> keeper;
  std::string stored_secret;  // the storer's own
  std::atomic<std::uint64_t> forum_news = 0;
  std::condition_variable changed;
  std::mutex mutex;  // guards what follows, and is never held while the disk or the network is waited for
  std::string lent_secret;
  std::optional<HostReport> report;
  Instant reported_at;
  std::shared_ptr<const Bulletin> newest = std::make_shared<Bulletin>();
  std::shared_ptr<const std::string> newest_text = std::make_shared<std::string>();
  std::shared_ptr<const std::string> to_store;
  std::uint64_t revision_to_store = 0;
  Instant storing_since = kNever;
  bool is_closed = false;
  std::shared_ptr<const std::string> stored_text;
  std::uint64_t stored = 0;
  std::uint64_t followed = 0;
  std::uint64_t revoked = 0;  // the newest stamp of the one that it follows
  std::string disk_fault;
  Instant handed_back_at = kNever;
  std::optional<std::chrono::sys_time<Duration>> campus_origin;  // its time when the monotonic clock began
  Instant answered_at = monotonic_now();
  std::map<std::string, std::string> troubles;  // by control host
  std::set<std::string> unreadable;             // the control hosts whose last bulletin it could not open
  std::set<std::string> current;                // those that answer, and can read their database
};

ControlLink::ControlLink(EventLoop& loop, const ServerSettings& settings, HostId id,
                         std::function<void()> on_bulletin)
    : shared_(std::make_shared<Shared>(settings, id)), on_bulletin_(std::move(on_bulletin)) {
  shared_->load();
  bulletin_ = shared_->newest;
  storer_.emplace(loop, Duration{}, [shared = shared_](bool /*is_asked*/) {
    shared->store();
    return SideThread::Sequel();
  });
  if (shared_->keeper) {
    copier_.emplace(loop, kHostReportPeriod / 2, [shared = shared_](bool /*is_asked*/) {
      shared->keeper->serve();
      return SideThread::Sequel();
    });
  }
  for (const std::string& address : settings.control) {
    callers_.emplace_back(loop, kHostReportPeriod,
                          [this, shared = shared_, address,
                           poster = std::make_shared<Poster>(address, settings)](bool /*is_asked*/) {
                            return shared->call(address, *poster) ? [this] { follow(); }
                                                                  : SideThread::Sequel();
                          });
  }
}

ControlLink::~ControlLink() {
  if (shared_->keeper) shared_->keeper->stop();
  const std::scoped_lock lock(shared_->mutex);
  shared_->is_closed = true;
  shared_->changed.notify_all();
}

std::pair<std::uint64_t, std::shared_ptr<const std::string>> ControlLink::signed_bulletin() const {
  const std::scoped_lock lock(shared_->mutex);
  return {shared_->newest->revision, shared_->newest_text};
}

std::string ControlLink::lent_secret() const {
  return shared_->settings.input_secret.empty() ? shared_->secret() : "";
}

void ControlLink::take_from_peer(std::string signed_text) try {
  const auto bulletin = std::make_shared<Bulletin>(
      open_bulletin(signed_text, shared_->settings.control_keys, shared_->secret()));
  bulletin->set_recalled(true);
  if (!forgets_lectures(*bulletin, *bulletin_) && shared_->take(std::move(signed_text), bulletin, {}))
    follow();
} catch (const std::invalid_argument& error) {
  log_event(LogLevel::kWarn, "another relay's bulletin not read", {{"cause", error.what()}});
}

void ControlLink::follow() {
  if (const std::scoped_lock lock(shared_->mutex);
      std::exchange(bulletin_, shared_->newest) == shared_->newest)
    return;
  on_bulletin_();
  {
    const std::scoped_lock lock(shared_->mutex);
    shared_->followed = bulletin_->revision;
    shared_->revoked = bulletin_->revocations.newest_stamp();
  }
  hurry();
}

void ControlLink::report(HostReport report) {
  report.strain = strain_number();
  std::unique_lock lock(shared_->mutex);
  const bool is_news = !shared_->report || shared_->report->is_draining != report.is_draining ||
                       shared_->report->encoders != report.encoders ||
                       shared_->report->carried != report.carried;
  shared_->report = std::move(report);
  shared_->reported_at = monotonic_now();
  lock.unlock();
  if (is_news) hurry();
}

void ControlLink::hurry() {
  for (SideThread& caller : callers_) caller.ask();
}

bool ControlLink::is_current() const {
  const std::scoped_lock lock(shared_->mutex);
  return !shared_->current.empty() && bulletin_ == shared_->newest;
}

std::optional<std::chrono::sys_time<Duration>> ControlLink::campus_time(Instant now) const {
  const std::scoped_lock lock(shared_->mutex);
  const auto origin = shared_->campus_origin;
  return origin ? std::optional(*origin + now.time_since_epoch()) : std::nullopt;
}

sys_seconds ControlLink::best_time(Instant now) const {
  const auto own = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  return std::chrono::floor<std::chrono::seconds>(campus_time(now).value_or(own));
}

std::uint64_t ControlLink::forum_news() const {
  return shared_->forum_news;
}

Duration ControlLink::silence() const {
  const std::scoped_lock lock(shared_->mutex);
  return monotonic_now() - shared_->answered_at;
}

std::string ControlLink::trouble() const {
  const std::scoped_lock lock(shared_->mutex);
  std::string last = "no control host has answered yet";
  for (const auto& [address, trouble] : shared_->troubles) {
    if (trouble.empty()) return "";
    last.assign(address).append(": ").append(trouble);
  }
  return last;
}

}  // namespace holdfast::inline service
