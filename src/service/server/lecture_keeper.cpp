#include "service/server/lecture_keeper.h"

#include <atomic>

#include "core/fleet/envelope.h"
#include "core/wire/lecture_id.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

using std::chrono::system_clock;

constexpr Duration kReminderPeriod = 2s;

}  // namespace

struct LectureKeeper::Disk {
  explicit Disk(std::filesystem::path path) : file(std::move(path)) {}

  std::optional<std::string> store(const PlanFile::Entry& entry) try {
    file.store(entry);
    has_failed = false;
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    if (!has_failed.exchange(true)) {
      log_event(LogLevel::kError, "lecture not stored",
                {{"cause", error.what()}, {"cure", "set fleet.state_dir to a folder that it can write"}});
    }
    return error.what();
  }

  PlanFile file;
  Snapshot<PlanFile::Entry> wanted;
  std::atomic<bool> has_failed = false;
};

LectureKeeper::LectureKeeper(EventLoop& loop, const ServerSettings& settings, const std::string& server,
                             ServerPort& fleet, Hooks hooks)
    : loop_(loop),
      fleet_(fleet),
      hooks_(std::move(hooks)),
      plans_(monotonic_now(), settings.stream,
             [this](const Address& to, const PlanNews& news) { hooks_.send(to, wire::write(news).view()); }),
      is_pinned_(settings.lecture != LectureId{}),
      disk_(settings.state_dir.empty() || is_pinned_
                ? nullptr
                : std::make_shared<Disk>(std::filesystem::path(settings.state_dir) /
                                         (server + '.' + settings.stream + ".plan"))) {
  if (disk_) {
    writer_.emplace(loop, std::nullopt, [disk = disk_](bool /*is_asked*/) {
      disk->store(disk->wanted.get());
      return SideThread::Sequel();
    });
    const auto second = static_cast<std::uint64_t>(std::time(nullptr));
    plans_.adopt(monotonic_now(), {.id = plan().id, .stream = settings.stream, .counted_since = second});
    load();
    if (plan().counted_since == second) {
      disk_->wanted.publish({plans_.written_plan(), system_clock::now()});
      writer_->ask();
    }
  }
  // No page or pass that came for an earlier lecture is taken to have waited for it.
  if (is_pinned_) {
    plans_.adopt(monotonic_now(), {.id = settings.lecture,
                                   .stream = settings.stream,
                                   .held_until = kHeldForGood,
                                   .last_end = kHeldForGood});
  }
  published_.publish(plan());
}

void LectureKeeper::load() try {
  const std::optional<PlanFile::Entry> entry = disk_->file.load();
  if (!entry) return;
  const auto age = std::chrono::floor<Duration>(system_clock::now() - entry->revised_at);
  plans_.restore(monotonic_now() - std::max(age, Duration{}), read_plan(entry->written_plan).value());
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarn, "stored lecture not read",
            {{"cause", error.what()}, {"effect", "it learns the lecture from the other servers"}});
}

void LectureKeeper::send_to_server(const Address& to, ByteView head, ByteView body) {
  LecturePort(fleet_, plan().id).send_to_server(to, head, body);
}

LectureKeeper::Sorted LectureKeeper::sort(const Address& from, ByteView datagram, bool is_in_doubt) {
  const std::optional<LectureDatagram> opened = LectureDatagram::open(datagram);
  if (!opened) return {};
  if (!are_of_one_stream(opened->lecture, plan().id)) {
    const ByteView foreign = opened->lecture == LectureId{} ? datagram : opened->rest;
    turn_away(from, opened->lecture, foreign);
    return {foreign, true};
  }
  if (is_pinned_ && opened->lecture != plan().id) return {};
  const std::optional<Envelope> envelope = Envelope::open(opened->rest);
  const bool is_news =
      envelope && wire::dispatch<PlanNews>(envelope->message, [&](const PlanNews& news) {
        const LecturePlan before = plan();
        if (is_pinned_ && read_plan(news.written_plan).value_or(LecturePlan{}).id != before.id) return;
        plans_.on_news(monotonic_now(), from, news);
        spread_if_newer_than(before);
      });
  if (is_news) return {};
  if (is_in_doubt || opened->lecture != plan().id) plans_.ask(monotonic_now(), from);
  return opened->lecture == plan().id ? Sorted{opened->rest} : Sorted{};
}

// A relay that is set up for another stream, or is of a release that knew no lectures, must learn why it is
// not attached.
void LectureKeeper::turn_away(const Address& from, LectureId lecture, ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  if (!envelope || !wire::is_one_of<wire::Attach>(envelope->message)) return;
  wire::Rejection rejection{.reason = RefusalReason::kVersion};
  std::uint16_t type_and_version = 0;
  wire::Reader reader(envelope->message);
  reader.fixed(type_and_version);
  reader.fixed(rejection.nonce);
  if (lecture == LectureId{}) return send_message(fleet_, from, {}, rejection);
  rejection.reason = RefusalReason::kUnknownStream;
  LecturePort port(fleet_, lecture);
  send_message(port, from, {}, rejection);
}

// One that a fast clock has dated would later end the links that were made since.
void LectureKeeper::mend_count() {
  const LecturePlan before = plan();
  LecturePlan mended = before;
  mended.counted_since = std::min(before.counted_since, static_cast<std::uint64_t>(std::time(nullptr)));
  plans_.adopt(plans_.revised_at(), mended);
  spread_if_newer_than(before);
}

void LectureKeeper::remind(std::span<const Address> servers) {
  const Instant now = monotonic_now();
  if (now - reminded_at_ < kReminderPeriod) return;
  reminded_at_ = now;
  mend_count();
  for (const Address& server : servers) {
    if (server != Address{}) hooks_.send(server, wire::write(plans_.news(now)).view());
  }
}

void LectureKeeper::adopt(const LecturePlan& plan, Instant revised_at) {
  const LecturePlan before = this->plan();
  if (is_pinned_ && plan.id != before.id) return;
  plans_.adopt(revised_at, plan);
  spread_if_newer_than(before);
}

std::optional<std::string> LectureKeeper::commit(const LecturePlan& plan) {
  if (is_pinned_) return "only the control service ends a lecture of a campus";
  loop_.post([this, plan, now = monotonic_now()] { adopt(plan, now); });
  if (!disk_) return "it has no config file and no fleet.state_dir";
  return disk_->store({write_plan(plan), system_clock::now()});
}

void LectureKeeper::spread_if_newer_than(const LecturePlan& before) {
  if (!plan().is_newer_than(before)) return;
  const PlanNews news = plans_.news(monotonic_now());
  for (const Address& dependant : hooks_.dependants()) send_message(*this, dependant, {}, news);
  published_.publish(plan());
  if (disk_) {
    disk_->wanted.publish({news.written_plan, system_clock::now() - news.age});
    writer_->ask();
  }
  if (plan().id == before.id) return;
  log_event(LogLevel::kInfo, "lecture ended",
            {{"lecture", format_lecture_id(before.id)}, {"next", format_lecture_id(plan().id)}});
  hooks_.on_ended();
}

}  // namespace holdfast::inline service
