#include "service/agent/post.h"

#include <csignal>

#include "control/pool/pool_placement.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline service {
namespace {

// So the first key is made as soon as the presenter comes, and a fault is seen while there is time.
constexpr std::chrono::minutes kHeadStart{5};
constexpr Duration kPulseLasts = 1500ms;
constexpr Duration kSteadyAfter = 30s;
constexpr Duration kLongestPause = 5s;
// The relays may learn of a lecture's end a little later, and its picture should not stand before they do.
constexpr Duration kGrace = 2s;
constexpr Duration kLongestStop = 5s;

// A fault of the lecture's own, such as a missing file, follows it from host to host. So it moves ever more
// seldom.
std::uint32_t failures_to_move(std::uint32_t generation) {
  return 3 + std::min(generation, 60U);
}

}  // namespace

std::string Post::name_of(const OpenLecture& lecture, std::uint32_t slot) {
  return format_lecture_id(lecture.plan.id) + '.' + std::to_string(slot + 1) + '.' +
         std::to_string(lecture.plan.encoders.at(slot).generation);
}

void Post::adopt() {
  process_ = EncoderProcess::adopt(host_.loop, host_.sockets.path_of(name_));
  is_wanted_ = process_ != nullptr;
  if (!process_) return;
  process_->answer_from(host_.control);
  log(LogLevel::kInfo, "encoder adopted");
}

void Post::keep(Instant now, CampusTime time, const Bulletin& bulletin, LectureId lecture,
                std::uint32_t slot) {
  const OpenLecture& open = bulletin.lectures.at(lecture);
  const EncoderSlot& place = open.plan.encoders.at(slot);
  planned_ = EncoderReport{.lecture = lecture, .slot = slot, .generation = place.generation};
  planned_->port = place.address.port;
  needless_for_ = {};
  const sys_seconds wall = std::chrono::floor<std::chrono::seconds>(time);
  if (wall >= open.booking.shown_from()) has_hour_come_ = true;
  if (process_ && process_->pulse())
    pause_turns_ = std::max(pause_turns_, process_->pulse()->report.pause_turns);
  if (process_ && process_->has_ended() && process_->last_words() == LastWords::kHasNewSettings) {
    log(LogLevel::kInfo, "encoder stopped for new settings");
    process_.reset();
  }
  if (process_ && process_->has_ended()) {
    log(LogLevel::kError, "encoder died");
    fault_ = process_->last_words();
    if (!process_->pulse()) host_.failed_at = now;
    process_.reset();
    note_failure(now);
  }
  if (!process_ && now >= next_start_at_ && is_due(wall, open.booking, place.address)) start(now);
  if (!process_) return;
  if (now - started_at_ > kSteadyAfter) failures_ = 0;
  const AgentSettings& own = host_.settings;
  const std::string secret =
      own.server.input_secret + (bulletin.has_lent_secret(lecture) ? host_.control.lent_secret() : "");
  if (const CampusTime origin = time - now.time_since_epoch();
      !process_->was_told(open.plan, origin, secret)) {
    ServerSettings server = own.server;
    server.input_secret = secret;
    const Duration on_for =
        bulletin.pauses.contains(lecture) ? now - host_.takes.at(lecture).second : kAlways;
    OpenLecture told = open;
    told.pause_turns = std::max(told.pause_turns, pause_turns_);
    process_->tell({server, own.site, own.threads, own.playout_ms, slot, excerpt_for(told, bulletin), origin,
                    on_for, host_.control.campus_time(now).has_value()});
  }
  kill_if_hung();
}

bool Post::is_due(sys_seconds wall, const BookedLecture& booking, const Address& address) {
  // A lecture's own input is live at once, so it gets no head start.
  const bool awaits_presenter = booking.input.empty();
  if (!awaits_presenter && !has_hour_come_) {
    close_doorbell();
    is_wanted_ = false;
  }
  if (wall >= booking.shown_from() - (awaits_presenter ? kHeadStart : 0min) && wall < booking.until)
    is_wanted_ = true;
  if (is_wanted_ || doorbell_ || !awaits_presenter) return is_wanted_;
  try {
    doorbell_.emplace(source_port_of(address));
    host_.loop.watch(doorbell_->descriptor(), [this] {
      is_wanted_ = true;
      close_doorbell();
    });
  } catch (const std::system_error&) {
    // The encoder then fails for the same cause, says so, and is moved.
    is_wanted_ = true;
  }
  return is_wanted_;
}

void Post::close_doorbell() {
  if (doorbell_) host_.loop.unwatch(doorbell_->descriptor());
  doorbell_.reset();
}

void Post::start(Instant now) try {
  close_doorbell();
  if (host_.idle_port && planned_ && host_.idle_port->port() == planned_->port) host_.idle_port.reset();
  process_ = EncoderProcess::start(host_.loop, host_.program, host_.sockets.path_of(name_));
  process_->answer_from(host_.control);
  started_at_ = now;
  log(LogLevel::kInfo, "encoder launched");
} catch (const std::system_error& error) {
  log_event(LogLevel::kError, "encoder not launched", {{"encoder", name_}, {"cause", error.what()}});
  fault_ = error.what();
  host_.failed_at = now;
  note_failure(now);
}

void Post::note_failure(Instant now) {
  next_start_at_ = now + std::min<Duration>(failures_++ * 1s, kLongestPause);
}

void Post::kill_if_hung() {
  if (process_->count_silence(kRound) != kHungAfter) return;
  log(LogLevel::kError, "encoder hung");
  process_->signal(SIGKILL);
}

bool Post::wind_up(const Bulletin& bulletin) {
  close_doorbell();
  if (!process_ || process_->has_ended()) return true;
  kill_if_hung();
  const std::optional<Pulse>& pulse = process_->pulse();
  // This agent may have started with an older bulletin than the last one had.
  if (!pulse || pulse->revision > bulletin.revision) return false;
  const auto open = bulletin.lectures.find(pulse->report.lecture);
  const std::size_t slot = pulse->report.slot;
  const bool awaits_successor = pulse->serves && open != bulletin.lectures.end() &&
                                slot < open->second.agents.size() && open->second.agents[slot] != kNoAgent;
  needless_for_ = awaits_successor ? Duration{} : needless_for_ + kRound;
  if (needless_for_ == kGrace) stop();
  if (needless_for_ == kGrace + kLongestStop) process_->signal(SIGKILL);
  return false;
}

void Post::stop() {
  if (process_) process_->signal(SIGTERM);
}

std::optional<EncoderReport> Post::report() const {
  const bool is_heard = process_ && !process_->has_ended() && process_->pulse();
  std::optional<EncoderReport> report = is_heard ? process_->pulse()->report : planned_;
  if (!report) return report;
  report->is_wanted = is_wanted_;
  report->pause_turns = std::max(report->pause_turns, pause_turns_);
  if (is_heard && process_->silence() > kPulseLasts)
    report->holds_slot = report->leads = report->is_ready = report->has_source = false;
  const bool is_adopted = process_ && started_at_ == kLongAgo;
  report->keeps_its_input = is_adopted && !(is_heard && process_->pulse()->stops_for_new_settings);
  if (is_heard) report->revision = process_->pulse()->revision;
  if (is_heard) return report;
  report->has_failed = failures_ >= failures_to_move(report->generation);
  report->fault = fault_;
  return report;
}

void Post::log(LogLevel level, std::string_view event) const {
  log_event(level, event, {{"encoder", name_}, {"pid", process_->pid()}});
}

}  // namespace holdfast::inline service
