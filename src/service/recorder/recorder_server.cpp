#include "service/recorder/recorder_server.h"

#include <future>
#include <thread>

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/admin/answers.h"
#include "service/admin/guard.h"
#include "service/admin/metric_sheet.h"
#include "service/recorder/archive_routes.h"
#include "service/recorder/order_fetcher.h"
#include "service/recorder/scrubber.h"
#include "service/recorder/twins.h"
#include "service/server/log.h"
#include "service/server/once_ready.h"
#include "service/server/own_address.h"
#include "transport/net/places.h"
#include "transport/net/process_room.h"
#include "transport/net/renewal.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

// Relays go on for a second after a lecture's end, and may hear of it later.
constexpr Duration kLinger = 3s;
// A recorder that was away at the end must first find those that keep it.
constexpr Duration kLongestLinger = 10s;
constexpr Duration kCallerMemory = 30s;
constexpr Duration kLastWrite = 3s;
// Waking costs more than its packets do, and nobody waits for them.
constexpr Duration kRoundSpacing = 10ms;
constexpr Duration kTidyPeriod = 500ms;
constexpr Duration kTwinPeriod = 2s;
constexpr Duration kOrdersPeriod = 1s;
constexpr Duration kScrubPeriod = 1s;
// An answer of control may be so old, and a change may take so long to reach its bulletin.
constexpr Duration kControlLag = 250ms;
constexpr Duration kCertificatePeriod = 1min;
constexpr int kMostErrands = 64;
constexpr std::size_t kMostStudentConnections = 20'000;
constexpr unsigned kMostDoors = 16;
// The rest is for the lectures that come in, and the other recorders.
constexpr double kShareOfItsLink = 0.9;

// There it outlasts a restore of the recordings' whole disk.
std::filesystem::path spare_book(const RecorderSettings& settings) {
  const std::filesystem::path state = settings.server.state_dir;
  return state.empty() ? state : state / ("recorder-" + std::to_string(settings.id.value()) + ".orders");
}

// It throws for one that would shut out students whom `served` lets in.
std::optional<Certificate> certificate_of(const RecorderSettings& settings,
                                          const std::optional<Certificate>& served = {}) {
  if (settings.certificate.empty()) return std::nullopt;
  const auto certificate = load_certificate(settings.certificate, settings.private_key);
  if (!certificate) throw std::runtime_error("recorder.certificate: " + certificate.error());
  const std::string host = parse_page_url(settings.url).value_or(HostPort()).host;
  if (const auto setback = served ? find_setback(*served, *certificate, {host}) : std::nullopt)
    throw std::runtime_error("recorder.certificate: " + *setback);
  return *certificate;
}

}  // namespace

RecorderServer::Tape::Tape(RecordingNote its_note, std::uint32_t recorder, ServerPort& fleet,
                           const Library& library, Timekeeper& times)
    : note(std::move(its_note)),
      deletions(deletions_in(library.note_of(note.lecture).pauses)),
      port(fleet, note.lecture),
      spool(library.folder_of(note.lecture), note.lecture),
      tap(note.stream, recorder, draw_seed(), port, [this, &times](Taken taken) {
        const Instant now = monotonic_now();
        if (const auto source = tap.source_now(now)) times.follow_source(now, source->first, source->second);
        has_unsealed = has_unsealed || (taken.kind == Taken::Kind::kFrame && taken.take == Take::kUnsealed);
        ArchiveEntry entry = times.date(std::move(taken));
        // Relays still have the captions of a deleted take, and its last seconds.
        if (!deletions.empty() && is_off_the_record(deletions, entry)) return tap.mend();
        if (!spool.add(std::move(entry))) ++dropped;
      }) {}

Duration RecorderServer::Tape::linger(Instant now) const {
  return tap.has_caught_up(now) ? kLinger : kLongestLinger;
}

RecorderServer::RecorderServer(const RecorderSettings& settings, ServerClock& clock,
                               const std::filesystem::path& program, Reload reload)
    : settings_(settings),
      offer_{{HostKind::kRecorder, settings.id.value()},
             settings.site,
             own_address("recorder.address", settings.address, settings.server),
             settings.url},
      basics_(settings.server, clock, {},
              [this](int signal) {
                if (signal == SIGTERM) basics_.loop().stop();
                if (signal == SIGHUP) side_threads_.back().ask();
              }),
      library_(std::make_shared<Library>(std::filesystem::absolute(settings.dir), spare_book(settings))),
      fleet_(basics_.loop(), offer_.address, settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) { on_datagram(from, datagram); }) {
  desk_.publish(std::make_shared<ReplayDesk>(settings, *library_));
  revocations_.take(settings.access);
  if (settings.server.is_of_campus()) {
    control_.emplace(basics_.loop(), settings.server, offer_.id, [this] { follow_bulletin(); });
    revocations_.keep_on_disk(basics_.loop(), settings.server.state_dir, control_->bulletin());
    follow_bulletin();
  } else {
    keeper_.emplace(basics_.loop(), settings.server, format_host_id(offer_.id), fleet_,
                    LectureKeeper::Hooks{[this](const Address& to, ByteView message) {
                                           send_in_session(*keeper_, to, {}, message);
                                         },
                                         [] { return std::vector<Address>(); },
                                         [this] {
                                           follow_own_fleet(monotonic_now());
                                           publish_news();
                                         }});
  }
  const std::optional<Certificate> certificate = certificate_of(settings);
  students_.emplace(
      HttpServerConfig{.listen = bindable(resolve_setting("recorder.listen", settings.listen)),
                       .handler = [this](const HttpRequest& request) { return answer_student(request); },
                       .identity = certificate ? serve(*certificate) : nullptr,
                       .max_connections = kMostStudentConnections,
                       .doors = std::min(measure_room().busy_threads(), kMostDoors),
                       .is_for_downloads = true});
  ServerSettings own = settings.server;
  own.admin_listen = settings.address;
  HttpServerConfig config = admin_listener_config(
      own, guarded(own.admin_token, [this](const HttpRequest& request) { return answer_operator(request); }));
  config.listen = offer_.address;
  config.may_send_much = [proof = archive_proof(own.fleet_secret)](const HttpRequest& request) {
    return same_secret(request.header("x-holdfast-command"), proof);
  };
  operators_.emplace(std::move(config));
  operators_->limit_downloads(std::numeric_limits<double>::max());
  // Or the librarian might end a recording whose last seconds the relays still have.
  if (keeper_) follow_own_fleet(monotonic_now());
  publish_news();
  start_side_threads(program, std::move(reload));
}

void RecorderServer::start_side_threads(const std::filesystem::path& program, Reload reload) {
  using Sequel = SideThread::Sequel;
  const auto librarian =
      std::make_shared<Librarian>(library_, program, settings_.keep_days, offer_.id.number);
  side_threads_.emplace_back(basics_.loop(), kTidyPeriod, [this, librarian, news = news_](bool /*is_asked*/) {
    return [this, report = librarian->tidy(news->get())] {
      shelves_ = report;
      for (const auto& [lecture, lines] : report.cut_captions) strike_captions(lecture, lines);
    };
  });
  const auto twins = std::make_shared<Twins>(library_, settings_);
  side_threads_.emplace_back(basics_.loop(), kTwinPeriod, [this, twins, news = news_](bool /*is_asked*/) {
    return [this, report = twins->visit_all([&] { return news->get(); })] {
      if (report.has_more_to_fetch) side_threads_[1].ask();
      filled_ += report.filled;
      has_asked_for_orders_ = report.has_asked_for_orders;
      has_all_orders_ = has_all_orders_ || report.has_all_orders;
      lone_recordings_ = report.lone_recordings;
      handed_over_with_ = report.handed_over_with;
    };
  });
  if (control_) {
    const auto fetcher = std::make_shared<OrderFetcher>(library_, settings_.server);
    side_threads_.emplace_back(basics_.loop(), kOrdersPeriod, [this, fetcher](bool /*is_asked*/) {
      return [this, has_all = fetcher->fetch()] { has_all_orders_ = has_all_orders_ || has_all; };
    });
  }
  const auto scrubber = std::make_shared<Scrubber>(library_, LectureId{draw_seed()});
  side_threads_.emplace_back(basics_.loop(), kScrubPeriod, [this, scrubber](bool /*is_asked*/) {
    return [this, fault = scrubber->step(monotonic_now())] { reading_fault_ = fault; };
  });
  side_threads_.emplace_back(
      basics_.loop(), kCertificatePeriod,
      [this, settings = settings_, library = library_, served = certificate_of(settings_),
       load = std::move(reload)](bool is_asked) mutable -> Sequel {
        // A bad certificate must not hold a revocation back, nor a bad key a
        // certificate.
        const auto attempt = [](const auto& work) {
          try {
            work();
          } catch (const std::exception& error) {
            log_event(LogLevel::kError, "reload failed", {{"cause", error.what()}});
          }
        };
        std::shared_ptr<ReplayDesk> desk;
        std::optional<Certificate> certificate;
        attempt([&] {
          if (!is_asked) return;
          settings = load();
          desk = std::make_shared<ReplayDesk>(settings, *library);
        });
        attempt([&] { served = certificate = certificate_of(settings, served); });
        return [this, is_asked, access = settings.access, desk, certificate] {
          if (certificate) students_->set_identity(serve(*certificate));
          if (desk) desk_.publish(desk);
          if (is_asked) revocations_.take(access);
        };
      });
}

HttpsIdentity RecorderServer::serve(const Certificate& certificate) {
  certificate_starts_ = reported_time(certificate.starts);
  certificate_expires_ = reported_time(certificate.expires);
  return make_https_identity(certificate);
}

Timekeeper& RecorderServer::times_of(LectureId lecture) {
  if (!times_.contains(lecture))
    times_.try_emplace(lecture, monotonic_now(), archive_wall_now(), library_->note_of(lecture));
  return times_.at(lecture);
}

RecorderServer::Tape& RecorderServer::tape_of(const RecordingNote& note) {
  const auto [place, is_new] =
      tapes_.try_emplace(note.lecture, note, offer_.id.number, fleet_, *library_, times_of(note.lecture));
  if (is_new) log_event(LogLevel::kInfo, "recording opened", {{"lecture", format_lecture_id(note.lecture)}});
  Tape& tape = place->second;
  tape.note = note;
  if (!settings_.server.is_of_campus()) tape.tap.vouch({kLongAgo, kNever});
  tape.closes_at = kNever;
  tape.due_at = kLongAgo;
  return tape;
}

// In such an order that recorders differ in their relays, if there are many.
std::vector<Address> RecorderServer::relays_of(LectureId lecture) const {
  std::vector<Address> relays;
  for (const auto& [relay, heard_at] : callers_)
    relays.insert(offer_.id.number % 2 == 0 ? relays.begin() : relays.end(), relay);
  if (!control_ || !control_->bulletin().lectures.contains(lecture)) return relays;
  const Bulletin& bulletin = control_->bulletin();
  const LecturePlan& plan = bulletin.lectures.at(lecture).plan;
  for (const PlannedRelay& relay : plan.relays) relays.push_back(relay.address);
  if (!relays.empty())
    std::ranges::rotate(relays, relays.begin() + (2 * std::ptrdiff_t{offer_.id.number} % std::ssize(relays)));
  for (const RelayId reserve : plan.reserves) {
    if (bulletin.hosts.contains(host_of(reserve)))
      relays.push_back(bulletin.hosts.at(host_of(reserve)).offer.address);
  }
  std::erase(relays, Address{});
  return relays;
}

// For as long as the lecture lasts, since a relay may be away, and also in a pause, when it has no feed.
void RecorderServer::strike_captions(LectureId lecture, std::span<const std::uint64_t> lines) {
  LecturePort port(fleet_, lecture);
  while (!lines.empty()) {
    const auto some = lines.first(std::min(lines.size(), wire::CaptionStrike::kMaxLines));
    lines = lines.subspan(some.size());
    for (const Address& relay : relays_of(lecture))
      send_message(port, relay, {}, wire::CaptionStrike{{some.begin(), some.end()}});
  }
}

// Before a restart it may have heard of an end without having written all, which relays keep for a while.
void RecorderServer::resume_ended(const std::function<bool(const RecordingNote&)>& is_wanted,
                                  const std::vector<Address>& relays) {
  for (const std::shared_ptr<Recording>& recording : library_->lively()) {
    const RecordingNote note = recording->note();
    if (note.has_ended || note.stream.empty() || tapes_.contains(note.lecture) || !is_wanted(note)) continue;
    Tap& tap = tape_of({note.lecture, note.stream, note.title, note.recorders}).tap;
    tap.set_relays(relays);
    tap.call_round(monotonic_now());
  }
}

void RecorderServer::follow_bulletin(bool is_start) {
  const Bulletin& bulletin = control_->bulletin();
  revocations_.take(bulletin);
  if (!has_heard_control_) {
    resume_ended([&](const RecordingNote& note) { return bulletin.has_ended(note.lecture); },
                 relays_beside(offer_.id, bulletin));
  }
  for (const auto& [id, pauses] : bulletin.pauses) times_of(id);
  for (const auto& [id, lecture] : bulletin.lectures) {
    if (std::ranges::count(lecture.recorders, offer_.id.number) > 0) times_of(id);
  }
  const Instant now = monotonic_now();
  for (auto& [id, times] : times_) {
    const Instant was_on_since = times.on_since();
    times.follow(now, bulletin, id);
    if (was_on_since < times.on_since() && tapes_.contains(id) && tapes_.at(id).tap.lacks_seals(now))
      tapes_.at(id).is_cut_short = true;
  }
  for (auto& [id, tape] : tapes_) tape.closes_at = std::min(tape.closes_at, now + tape.linger(now));
  for (const auto& [id, lecture] : bulletin.lectures) {
    const bool is_named = std::ranges::count(lecture.recorders, offer_.id.number) > 0;
    // It may have been stopped before it had the end of the last take.
    const bool may_lack_some = is_start && !lecture.is_lit() && library_->note_of(id).bytes > 0;
    if (!is_named && !may_lack_some) continue;
    const bool is_new_relief = !tapes_.contains(id) && lecture.recorders.size() > 2;
    Tape& tape = tape_of({id,
                          lecture.booking.stream,
                          lecture.booking.title,
                          {lecture.recorders.begin(), lecture.recorders.end()}});
    tape.tap.set_relays(relays_of(id));
    // What no disk took waits at the relays of the recorders before it.
    if (is_new_relief) tape.tap.call_round(now);
    if (!is_named) tape.closes_at = now + kLongestLinger;
  }
  publish_news();
}

// A fleet that has lost its state, or a folder from another, must not give a new class an old recording's id.
// A lecture that has begun is ended only if its own id is taken.
void RecorderServer::skip_taken_ids() {
  const LectureId current = keeper_->plan().id;
  const bool is_new = std::exchange(checked_lecture_, current) != current;
  LecturePlan next{.id = current, .stream = settings_.server.stream};
  if (is_new && !callers_.empty() && keeper_->plan().phase == LecturePhase::kAwaited) {
    next = keeper_->plan();
    for (const RecordingNote& note : library_->notes_of(next.stream)) {
      if (note.has_ended) next.id = std::max(next.id, next_lecture(note.lecture));
    }
  }
  while (is_new && (library_->note_of(next.id).has_ended || library_->book().add(next.id, {}).is_deleted))
    next.id = next_lecture(next.id);
  if (next.id == current) return;
  // A count of its own must lose against that of a fleet which has kept its state, so it needs an older one.
  const std::uint64_t count = keeper_->plan().counted_since;
  const auto former = library_->note_of(LectureId{raw(next.id) - 1}).counted_since.time_since_epoch().count();
  if (!callers_.empty() || (former != 0 && std::cmp_less_equal(former, count))) next.counted_since = count;
  keeper_->adopt(next);
}

// The relays keep telling it of their lecture, and so of where they are.
void RecorderServer::follow_own_fleet(Instant now) {
  skip_taken_ids();
  std::erase_if(callers_, [now](const auto& each) { return now - each.second > kCallerMemory; });
  const LecturePlan& plan = keeper_->plan();
  const auto is_earlier = [&](const RecordingNote& note) {
    return are_of_one_stream(note.lecture, plan.id) && note.lecture < plan.id;
  };
  if (!tapes_.contains(plan.id)) resume_ended(is_earlier, {});
  for (auto& [id, tape] : tapes_) tape.closes_at = std::min(tape.closes_at, now + tape.linger(now));
  RecordingNote note{plan.id, settings_.server.stream};
  note.began = sys_seconds(std::chrono::seconds(plan.began));
  // Before that, the count may be only this recorder's own.
  if (plan.began != 0) note.counted_since = sys_seconds(std::chrono::seconds(plan.counted_since));
  for (const ListedRecorder& recorder : settings_.listed) note.recorders.insert(recorder.id);
  // Any of them may have fed it before a restart.
  const bool is_new = !tapes_.contains(note.lecture);
  if (Tape& tape = tape_of(note); is_new) tape.tap.call_round(now);
  for (auto& [id, tape] : tapes_) {
    if (next_lecture(id) == plan.id && plan.last_end < UINT32_MAX)
      tape.note.last_picture = sys_seconds(std::chrono::seconds(plan.last_end));
    tape.tap.set_relays(relays_of(id));
    tape.due_at = kLongAgo;
  }
}

void RecorderServer::on_datagram(const Address& from, ByteView datagram) {
  const Instant now = monotonic_now();
  const std::optional<LectureDatagram> opened = LectureDatagram::open(datagram);
  if (!opened || (keeper_ && keeper_->sort(from, datagram).is_foreign)) return;
  if (control_ && opened->lecture == LectureId{}) revocations_.on_message(now, from, opened->rest);
  if (keeper_ && callers_.insert_or_assign(from, now).second) follow_own_fleet(now);
  if (const auto found = tapes_.find(opened->lecture); found != tapes_.end()) {
    found->second.tap.on_message(now, from, opened->rest);
    found->second.due_at = kLongAgo;
  }
}

void RecorderServer::publish_news() {
  RecorderNews news;
  for (const auto& [id, tape] : tapes_) {
    news.taped.push_back(tape.note);
    news.taped.back().is_unjudged = control_ && tape.has_unsealed;
    news.taped.back().lacks_start = !tape.tap.has_seen_the_start(monotonic_now());
    news.taped.back().lacks_end = tape.is_cut_short;
    news.taped.back().live_until =
        std::chrono::floor<std::chrono::seconds>(times_.at(id).clock().at(tape.tap.live_until()));
  }
  news.times = times_;
  news.fed_to_the_end = fed_to_the_end_;
  if (control_) {
    news.has_ended = [bulletin = control_->share()](LectureId id) { return bulletin->has_ended(id); };
    for (const auto& [id, host] : control_->bulletin().hosts) {
      if (id.kind != HostKind::kRecorder) continue;
      if (host.is_retired) news.retired.insert(id.number);
      news.others.push_back({id.number, format_address(host.offer.address)});
    }
  } else {
    news.has_ended = [current = keeper_->plan().id](LectureId id) {
      return !are_of_one_stream(id, current) || id < current;
    };
    news.others = settings_.listed;
  }
  std::erase_if(news.others, [this](const ListedRecorder& other) { return other.id == offer_.id.number; });
  for (const ListedRecorder& other : news.others) {
    news.ports.emplace(other.id,
                       ports_.try_emplace(other.address, other.address, settings_.server).first->second);
  }
  const bool knows_nobody = news.knows_nobody = control_ && control_->bulletin().revision == 0;
  news_->publish(std::move(news));
  // With no control service, the loss of one recorder for good would stop the other at its next start.
  const bool knows_orders = has_asked_for_orders_ && (has_all_orders_ || !control_);
  if (!knows_nobody && knows_orders && !revocations_.is_behind(monotonic_now()))
    revoked_.publish(revocations_.all());
}

void RecorderServer::keep_time(Instant now) {
  const bool is_current = control_ && control_->is_current();
  // A stored bulletin's pause may be over, and relays give their backlog only once.
  if (is_current && !std::exchange(has_heard_control_, true)) follow_bulletin(/*is_start=*/true);
  std::erase_if(times_, [this](const auto& each) {
    return !tapes_.contains(each.first) && !(control_ && control_->bulletin().pauses.contains(each.first));
  });
  for (auto& [id, tape] : tapes_) {
    const RecordingNote stored = library_->note_of(id);
    if (stored.is_deleted) tape.spool.abandon();
    tape.deletions = deletions_in(stored.pauses);
    Timekeeper& times = times_.at(id);
    times.follow_wall(monotonic_now(), archive_wall_now(), stored.bytes > 0);
    if (const auto source = tape.tap.source_now(now)) times.follow_source(now, source->first, source->second);
    if (const auto campus = control_ ? control_->campus_time(now) : std::nullopt)
      times.follow_campus(now, *campus);
    if (times.on_since() == kNever) continue;
    if (is_current) tape.tap.vouch({times.on_since(), now - control_->silence() - kControlLag});
    if (!is_current && tape.tap.lacks_seals(now, Tap::kSealAwaited - 1s)) tape.is_cut_short = true;
  }
}

void RecorderServer::publish_figures(std::size_t fed, std::size_t unfed) {
  const auto figure = [](const char* name, const char* help, auto value) {
    return Figure{name, help, static_cast<double>(value)};
  };
  figures_.publish(
      {figure("recorder_lectures", "Lectures that relays feed it", fed),
       figure("recorder_unfed_lectures", "Lectures that it should record, and is not fed or does not write",
              unfed),
       figure("recorder_failing", "1 if its disk is full, slow or failing, or a copy cannot be made",
              !fault_.empty()),
       figure("recorder_certificate_start_timestamp_seconds",
              "When its certificate began, or 0 if it has none",
              certificate_starts_.time_since_epoch().count()),
       figure("recorder_certificate_expiry_timestamp_seconds", "When that expires",
              certificate_expires_.time_since_epoch().count()),
       figure("recorder_free_bytes", "What is left on its disk", shelves_.free_bytes.value_or(0)),
       figure("recorder_recordings", "Recordings that it keeps", shelves_.recordings),
       figure("recorder_lone_recordings", "Those of them that no other recorder has whole", lone_recordings_),
       figure("recorder_dropped_entries_total", "Frames, packets and captions that its disk did not take",
              dropped_),
       figure("recorder_filled_entries_total", "Those that it got from another recorder", filled_),
       refused_datagrams_figure(fleet_.refused_datagrams())});
}

void RecorderServer::close_tapes(Instant now) {
  std::erase_if(fed_to_the_end_, [now](const auto& each) { return each.second < now - 1h; });
  for (auto& [id, tape] : tapes_) {
    const bool has_ended =
        tape.closes_at != kNever && !(control_ && control_->bulletin().lectures.contains(id));
    const bool is_fed = tape.tap.feeders() > 0;
    if (has_ended && is_fed) {
      fed_to_the_end_[id] = now;
      if (!tape.tap.is_catching_up(now)) times_of(id).note_fed_at_the_end(now);
    }
    const bool awaits_more = tape.tap.is_catching_up(now) || (!has_ended && tape.tap.is_draining());
    if (is_fed && !awaits_more && tape.spool.fault().empty()) times_of(id).note_fed();
    if (now < tape.closes_at && awaits_more) tape.closes_at = std::max(tape.closes_at, now + 1s);
  }
  std::erase_if(tapes_, [now](const auto& each) {
    return now >= each.second.closes_at && each.second.spool.is_empty();
  });
}

bool RecorderServer::judge(Instant now, Tape& tape, HostReport& report) {
  const LectureId id = tape.note.lecture;
  const bool is_held_back = tape.tap.is_held_back(now);
  if (is_held_back || tape.closes_at != kNever) tape.excused_at = now;
  tape.held_back_since =
      is_held_back && tape.closes_at == kNever ? std::min(tape.held_back_since, now) : kNever;
  if (tape.closes_at != kNever) return false;
  if (tape.tap.lacks_seals(now)) {
    report.fault = "It cannot tell what is on the record of " + format_lecture_id(id) +
                   ", since it does not hear control and the encoders are of an earlier release.";
  }
  const Instant overdue = now - kUnwrittenAfter;
  const bool is_live = tape.tap.live_since() <= overdue;
  const bool is_unwritten = std::max(tape.spool.frame_written_at(), tape.excused_at) <= overdue;
  const bool is_left_out = is_live && tape.held_back_since <= overdue;
  if (is_unwritten) report.unwritten.push_back(id);
  if (is_left_out) report.held_back.push_back(id);
  return tape.tap.feeders() > 0 && !is_left_out && !(is_live && is_unwritten);
}

// A relay on its host leaves it only so much, unless more is stated.
double RecorderServer::egress_mbps() const {
  if (settings_.egress_mbps > 0) return settings_.egress_mbps;
  std::vector<Address> relays =
      control_ ? relays_beside(offer_.id, control_->bulletin()) : std::vector<Address>();
  for (const auto& [relay, heard_at] : callers_) relays.push_back(relay);
  const bool is_shared = std::ranges::count(relays, offer_.address.ip, &Address::ip) > 0;
  return is_shared ? RecorderSettings::kMbpsBesideARelay : kShareOfItsLink * link_mbps_;
}

void RecorderServer::keep_house(Instant now) {
  if (keeper_) follow_own_fleet(now);
  revocations_.keep_house(now, !control_ || control_->is_current());
  students_->limit_downloads(egress_mbps());
  close_tapes(now);
  keep_time(now);
  HostReport report{
      .offer = offer_,
      .fault = shelves_.fault.empty() ? reading_fault_ : shelves_.fault,
      .lone_recordings = lone_recordings_,
      .has_handed_over = !handed_over_with_.empty() && handed_over_with_ == news_->get().retired,
      .free_bytes = shelves_.free_bytes,
      .certificate_starts = certificate_starts_,
      .certificate_expires = certificate_expires_};
  std::size_t unfed = 0;
  std::set<LectureId> kept;
  for (auto& [id, tape] : tapes_) {
    if (tape.tap.feeders() > 0) report.carried.push_back(id);
    if (judge(now, tape, report)) {
      kept.insert(id);
    } else if (tape.closes_at == kNever) {
      ++unfed;
    }
    std::string fault = tape.spool.fault();
    tape.tap.set_unwritten(tape.spool.is_held_up(now));
    tape.has_hole = tape.has_hole || tape.dropped > 0;
    dropped_ += std::exchange(tape.dropped, 0);
    if (!fault.empty()) {
      report.fault = std::move(fault);
      report.free_bytes = 0;
    } else if (std::exchange(tape.has_hole, false)) {
      tape.tap.mend();
    }
  }
  kept_.publish(std::move(kept));
  if (std::exchange(fault_, report.fault) != report.fault) {
    log_event(fault_.empty() ? LogLevel::kInfo : LogLevel::kError,
              fault_.empty() ? "recorder well" : "recorder failing", {{"cause", fault_}});
  }
  publish_figures(report.carried.size(), unfed);
  if (control_) control_->report(std::move(report));
  publish_news();
}

HttpResponse RecorderServer::answer_student(const HttpRequest& request) const {
  const std::shared_ptr<const Revocations> revoked = revoked_.get();
  if (!revoked)
    return {.status = 503, .body = "starting\n", .headers = {{"Access-Control-Allow-Origin", "*"}}};
  const sys_seconds own = std::chrono::floor<std::chrono::seconds>(basics_.clock().wall());
  return desk_.get()->answer(control_ ? control_->best_time(monotonic_now()) : own, *revoked, request);
}

HttpResponse RecorderServer::answer_operator(const HttpRequest& request) const {
  if (request.path() == "/healthz") return answer(200, "ok");
  if (request.path() == "/keeps") {
    const LectureId lecture{parse_hex_id(request.query("lecture")).value_or(0)};
    return kept_.get().contains(lecture) ? answer(200, "yes") : answer(503, "no");
  }
  if (request.path().starts_with("/archives")) {
    if (errands_.use_count() > kMostErrands) return answer(503, "Its disk does not keep up.");
    // The alert about a slow disk must not wait for that disk.
    std::packaged_task<HttpResponse()> errand(
        [library = library_, secret = settings_.server.fleet_secret, news = news_->get(), request] {
          try {
            return answer_for_archives(*library, secret, news, request);
          } catch (const std::exception& error) {
            return answer(500, error.what());
          }
        });
    const std::shared_future<HttpResponse> response = errand.get_future();
    const auto start = [&] {
      std::thread([work = std::move(errand), counted = errands_]() mutable { work(); }).detach();
    };
    if (!try_to_start(start)) return answer(503, "It has no room for another thread.");
    return once_ready(response);
  }
  if (request.path() != "/metrics") return answer(404, "not found");
  MetricSheet sheet("recorder", settings_.server.is_of_campus() ? "" : settings_.server.stream);
  for (const Figure& figure : figures_.get()) sheet.add(figure.name, figure.help, figure.value);
  return answer(kMetrics, sheet.text());
}

void RecorderServer::run() {
  log_event(LogLevel::kInfo, "recorder started", {{"url", settings_.url}, {"dir", settings_.dir}});
  Instant house_at = kLongAgo;
  basics_.loop().set_round_spacing(kRoundSpacing);
  basics_.loop().run([&](Instant now) {
    if (now >= house_at) {
      keep_house(now);
      house_at = now + kHousekeepingPeriod;
    }
    Instant due = house_at;
    for (auto& [id, tape] : tapes_) {
      if (now >= tape.due_at) tape.due_at = now < tape.closes_at ? tape.tap.poll(now) : kNever;
      due = std::min(due, tape.due_at);
    }
    fleet_.flush();
    return due;
  });
  const Instant deadline = monotonic_now() + kLastWrite;
  for (auto& [id, tape] : tapes_) tape.spool.close(deadline);
  log_event(LogLevel::kInfo, "recorder stopped");
}

}  // namespace holdfast::inline service
