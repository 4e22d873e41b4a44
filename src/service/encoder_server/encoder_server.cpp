#include "service/encoder_server/encoder_server.h"

#include <algorithm>
#include <future>

#include "core/fleet/envelope.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLongestCommand = 1s;
constexpr Duration kWindDownPoll = 2ms;

// Logs each relay of `these` that is not among `those`.
void log_difference(std::string_view event, const EncoderStatus& these, const EncoderStatus& those) {
  for (const ChildStatus& child : these.children) {
    if (std::ranges::find(those.children, child.relay, &ChildStatus::relay) == those.children.end()) {
      log_event(LogLevel::kInfo, event, {{"relay", raw(child.relay)}, {"site", child.site}});
    }
  }
}

std::vector<std::string> other_encoders(const EncoderSettings& settings) {
  std::vector<std::string> others = settings.encoders;
  others.erase(others.begin() + settings.index());
  return others;
}

std::vector<std::string> replaced_hosts(const EncoderSettings& settings) {
  return settings.replaces.empty() ? std::vector<std::string>{} : std::vector{settings.replaces};
}

std::optional<Address> only_address(const AddressBook& book) {
  return book.addresses().empty() ? std::nullopt : std::optional(book.addresses().front());
}

std::filesystem::path state_file(const EncoderSettings& settings, const char* extension) {
  if (settings.server.state_dir.empty()) return {};
  return std::filesystem::path(settings.server.state_dir) /
         ("encoder-" + std::to_string(settings.index() + 1) + '.' + settings.server.stream + extension);
}

EncoderConfig core_config(const EncoderSettings& settings, const AddressBook& peer,
                          const AddressBook& replaced, bool peer_may_have_lecture, VoteNote& vote_note) {
  EncoderConfig config{.seed = draw_seed(),
                       .stream = settings.server.stream,
                       .max_mbps = settings.max_mbps,
                       .guaranteed_mbps = settings.guaranteed_mbps,
                       .index = settings.index(),
                       .generation = settings.generation,
                       .replaces = only_address(replaced),
                       .is_replaceable = settings.needs_most_voters(),
                       .peer = only_address(peer),
                       .has_only_test_picture = settings.input.empty(),
                       .peer_may_have_lecture = peer_may_have_lecture,
                       // Where only voters count, its own vote is not worth a file.
                       .vote_note = settings.needs_most_voters() ? nullptr : &vote_note};
  config.input_mark = settings.input_mark;
  if (settings.playout_ms) config.playout = *settings.playout_ms * 1ms;
  if (!config.peer && !config.is_replaceable) return config;
  for (const std::uint32_t voter : settings.voters) config.voters.push_back(RelayId{voter});
  return config;
}

}  // namespace

EncoderServer::EncoderServer(const EncoderSettings& settings, ServerClock& clock,
                             const OpenSource& open_source)
    : basics_(settings.server, clock, {.role = NodeRole::kEncoder, .encoder = settings.index()},
              [this](int signal) {
                if (signal == SIGTERM) {
                  stop();
                }
              }),
      fleet_(basics_.loop(), resolve_setting("listen", settings.listen), settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) { on_datagram(from, datagram); }),
      lecture_(basics_.loop(), settings.server, "encoder-" + std::to_string(settings.index() + 1), fleet_,
               lecture_hooks()),
      life_(
          monotonic_now(), from_seconds(settings.ends_after_s), [this] { return basics_.clock().wall(); },
          from_seconds(settings.longest_break_s)),
      sound_(settings.input.empty() ? std::nullopt : std::optional<SoundMeter>(std::in_place)),
      source_(open_source(basics_.loop(), [this](ByteView opus) { sound_->add(monotonic_now(), opus); })),
      peer_(basics_.loop(), other_encoders(settings), AddressBook::Start::kAtOnce,
            [this] { encoder_.set_peer(peer_.addresses().front()); }),
      replaced_(basics_.loop(), replaced_hosts(settings), AddressBook::Start::kOnlyOnce,
                [this] { encoder_.set_replaced(replaced_.addresses().front()); }),
      own_name_(basics_.loop(), {settings.encoders.at(settings.index())}, AddressBook::Start::kOnlyOnce,
                [this] { encoder_.set_namesake(own_name_.addresses().front()); }),
      peer_may_have_lecture_(basics_.loop(),
                             settings.ends_after_s == 0 ? "" : state_file(settings, ".paired")),
      witnesses_(basics_.loop(), settings, [this] { encoder_.set_witnesses(witnesses_.addresses()); }),
      vote_file_(basics_.loop(), basics_.clock().now(), settings.server.state_dir,
                 "encoder-" + std::to_string(settings.index() + 1) + '.' + settings.server.stream),
      encoder_(basics_.clock().now(),
               core_config(settings, peer_, replaced_, peer_may_have_lecture_.is_set(), vote_file_), *source_,
               lecture_, basics_.recorder_following([this] { return lecture_.plan().id; })),
      heartbeats_(monotonic_now(), draw_seed(), settings.server.stream, settings.encoders.size() > 1,
                  lecture_),
      captions_(std::in_place, draw_seed(), lecture_),
      admin_(settings.server, with_lecture_routes(
                                  settings.server, lecture_, [this] { return published_.get().source; },
                                  encoder_admin(settings.server, admin_hooks(settings)))) {
  peer_.follow(fleet_.local_address());
  replaced_.follow(fleet_.local_address());
  own_name_.follow(fleet_.local_address());
  witnesses_.follow(fleet_.local_address());
  encoder_.set_witnesses(witnesses_.addresses());
  heartbeats_.take_turns_at_link();
  heartbeats_.set_input_mark(settings.input_mark);
  heartbeats_.set_generation(settings.generation);
  if (const auto admin = parse_host_port(settings.server.admin_listen))
    heartbeats_.set_admin_address(format_host_port({admin->host, admin_port()}));
}

void EncoderServer::on_datagram(const Address& from, ByteView datagram) {
  const auto [lecture, rest] = LectureDatagram::open(datagram).value_or(LectureDatagram{});
  lecture == LectureId{} ? revocations_.on_message(monotonic_now(), from, rest) : revocations_.hear(from);
  const bool is_in_doubt = lecture_.plans().confirmed_at() == kLongAgo ||
                           life_.seems_over(monotonic_now(), lecture_.plans()) ||
                           life_.seems_vacated(monotonic_now(), lecture_.plans());
  const auto [message, is_foreign] = lecture_.sort(from, datagram, is_in_doubt);
  if (message.empty() || heartbeats_.on_datagram(monotonic_now(), from, message) || is_foreign ||
      is_core_stale_)
    return;
  const Instant now = basics_.clock().now();
  if (!take_holder_seats(from, message) && !captions_->on_server_message(now, from, message))
    encoder_.on_server_message(now, from, message);
}

std::vector<Address> EncoderServer::peers() const {
  const std::optional<Address> peer = encoder_.peer();
  return peer ? std::vector{*peer} : std::vector<Address>{};
}

std::vector<Address> EncoderServer::dependants() const {
  std::vector<Address> all = encoder_.children();
  std::ranges::copy(peers(), std::back_inserter(all));
  return all;
}

LectureKeeper::Hooks EncoderServer::lecture_hooks() {
  return {.send = [this](const Address& to, ByteView message) { send_in_session(lecture_, to, {}, message); },
          .dependants = [this] { return dependants(); },
          .on_ended = [this] { is_core_stale_ = true; }};
}

bool EncoderServer::follow_plan(Instant now) {
  if (life_.seems_over(monotonic_now(), lecture_.plans())) judge_lecture(encoder_.status(now));
  if (is_core_stale_) {
    if (!encoder_.begin_anew(now, draw_seed())) return false;
    is_core_stale_ = false;
    captions_.emplace(draw_seed(), lecture_);
  }
  if (lecture_.plans().confirmed_at() != kLongAgo && lecture_.plan().phase == LecturePhase::kAwaited)
    source_->await_nobody();
  const SourceState source = source_->state();
  life_.follow(monotonic_now(), lecture_.plans());
  if (life_.is_left_over(lecture_.plans(), source, called_at())) {
    encoder_.withhold(Withholding::kSource);
  } else {
    // Not one frame of a new source may go out as part of the old lecture.
    const bool is_in_doubt =
        source == SourceState::kLive && life_.seems_over(monotonic_now(), lecture_.plans());
    encoder_.withhold(is_in_doubt ? Withholding::kFrames : Withholding::kNone);
  }
  return true;
}

void EncoderServer::judge_lecture(const EncoderStatus& status) {
  if (is_core_stale_) return;
  const LectureLife::Encoder encoder{status.leads, status.speaks_for_fleet, status.source,
                                     source_->state() == SourceState::kLive};
  if (const auto plan = life_.judge(monotonic_now(), lecture_.plans(), encoder)) lecture_.adopt(*plan);
}

EncoderHooks EncoderServer::admin_hooks(const EncoderSettings& settings) {
  // The first answer must be true too.
  follow_plan(basics_.clock().now());
  keep_house(basics_.clock().now());
  const std::vector<std::string> others = other_encoders(settings);
  return {
      .status = [this] { return published_.get().status; },
      .news = [this] { return heartbeats_.take_news(); },
      .relays = settings.relays,
      .figures = [this] { return std::vector{refused_datagrams_figure(published_.get().refused_datagrams)}; },
      .id = settings.index() + 1,
      .voters = settings.voters,
      .declare_peer_dead = [this] { return declare_peer_dead(); },
      .peer_host = others.empty() ? "" : parse_host_port(others.front()).value().host};
}

bool EncoderServer::declare_peer_dead() {
  const auto outcome = std::make_shared<std::promise<bool>>();
  std::future<bool> is_declared = outcome->get_future();
  const Instant deadline = monotonic_now() + kLongestCommand;
  basics_.loop().post([this, outcome, deadline] {
    // An operator who has been told no must not be obeyed later.
    const bool is_done = monotonic_now() < deadline && encoder_.declare_peer_dead(basics_.clock().now());
    if (is_done) log_event(LogLevel::kWarn, "other encoder declared dead");
    outcome->set_value(is_done);
  });
  return is_declared.wait_for(2 * kLongestCommand) == std::future_status::ready && is_declared.get();
}

bool EncoderServer::take_holder_seats(const Address& from, ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && wire::dispatch<HolderSeats>(envelope->message, [&](const HolderSeats& told) {
           const FullHolders full = holders_.take(monotonic_now(), told);
           if (!full.counts.empty()) send_message(lecture_, from, {}, full);
         });
}

void EncoderServer::follow(const LecturePlan& plan, std::uint32_t slot) {
  heartbeats_.set_planned(plan.relays);
  encoder_.set_peer(plan.encoders.at(1 - slot).address);
  encoder_.set_voters(plan.round());
}

void EncoderServer::run(const std::function<void()>& on_status) {
  log_event(LogLevel::kInfo, "encoder started", {{"fleet_port", fleet_port()}, {"admin_port", admin_port()}});
  const ServerClock& clock = basics_.clock();
  Instant housekeeping = kLongAgo;
  basics_.loop().run([&](Instant machine_now) {
    const Instant now = clock.from_machine(machine_now);
    const Instant next_wake = std::min(heartbeats_.on_wake(machine_now), heartbeats_.try_link(machine_now));
    if (!follow_plan(now)) {
      fleet_.flush();
      return machine_now + kWindDownPoll;
    }
    const Instant due = encoder_.poll(now);
    if (now >= captions_->deadline()) captions_->announce(now, dependants());
    fleet_.flush();
    if (now >= housekeeping) {
      housekeeping = now + kHousekeepingPeriod;
      keep_house(now);
      on_status();
    }
    return std::min(next_wake, clock.to_machine(std::min({due, captions_->deadline(), housekeeping})));
  });
  log_event(LogLevel::kInfo, "encoder stopped");
}

void EncoderServer::keep_house(Instant now) {
  const EncoderStatus before = published_.get().status;
  EncoderStatus status = encoder_.status(now);
  judge_lecture(status);
  peer_may_have_lecture_.set(status.peer_may_have_lecture);
  lecture_.remind(peers());
  status.has_begun = lecture_.plan().phase == LecturePhase::kBegun;
  status.is_source_in_doubt = status.leads && status.source == SourceState::kLive &&
                              life_.seems_over(monotonic_now(), lecture_.plans());
  const bool is_live = source_->state() == SourceState::kLive;
  const bool is_new_call = life_.has_called_since_the_end(called_at());
  status.is_call_in_doubt = is_live && lecture_.plan().phase == LecturePhase::kAwaited &&
                            life_.is_left_over(lecture_.plans(), SourceState::kLive, called_at()) &&
                            (is_new_call || !awaits_start(lecture_.plan()));
  status.has_other_recording =
      source_->refuse_if_other_than(status.leads ? RecordingMark{} : heartbeats_.leaders_recording());
  status.recording = source_->recording();
  const Duration peers_place = heartbeats_.take_peers_place();
  if (status.frames == 0) source_->catch_up(heartbeats_.peer_heard_at(), peers_place);
  heartbeats_.set_place(source_->place(monotonic_now()));
  if (status.has_other_recording && !before.has_other_recording)
    log_event(LogLevel::kError, "input is another recording than the leader's");
  log_difference("relay joined", status, before);
  log_difference("relay left", before, status);
  if (status.keys_blocked != before.keys_blocked) {
    status.keys_blocked ? log_event(LogLevel::kError, "keys blocked")
                        : log_event(LogLevel::kInfo, "keys unblocked");
  }
  if (status.wrong_pictures > before.wrong_pictures)
    log_event(LogLevel::kError, "wrong picture held back", {{"count", status.wrong_pictures}});
  heartbeats_.on_turn(
      monotonic_now(), status, encoder_.peer(),
      sound_ ? sound_->read(monotonic_now(), status.source == SourceState::kLive) : SoundReading{});
  published_.publish(
      {std::move(status),
       fleet_.refused_datagrams(),
       {is_live, source_->is_called(), is_new_call, life_.last_live(monotonic_now(), lecture_.plans()),
        lecture_.plans().clock_ahead(monotonic_now(), basics_.clock().wall())}});
}

}  // namespace holdfast::inline service
