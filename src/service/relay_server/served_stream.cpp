#include "service/relay_server/served_stream.h"

#include "control/plan/lecture_life.h"
#include "core/fleet/envelope.h"
#include "core/wire/lecture_id.h"
#include "service/server/input_log.h"
#include "transport/net/places.h"
#include "transport/srt/srt_log.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kTrainsGoOn = 1s;

bool is_link_trial(ByteView message) {
  const std::optional<Envelope> envelope = Envelope::open(message);
  return envelope && wire::is_one_of<wire::LinkTrial>(envelope->message);
}

// Two relays may both have been left with no number.
std::string copier_of(const RelaySettings& settings) {
  return settings.id ? "relay-" + std::to_string(*settings.id) : "";
}

std::unique_ptr<CallFile> open_call_file(const RelaySettings& settings, EventLoop& loop) {
  const ServerSettings& server = settings.server;
  if (settings.input.empty() || server.state_dir.empty() || !settings.id) return nullptr;
  return std::make_unique<CallFile>(loop, server.state_dir + '/' + server.stream + '.' + copier_of(settings));
}

std::unique_ptr<SrtSplitter> open_splitter(const RelaySettings& settings, const AddressBook& encoders,
                                           const CallFile* calls) {
  if (settings.input.empty()) return nullptr;
  std::vector<CopyTarget> targets;
  for (const auto& [input, passphrase] : settings.encoder_inputs) {
    const HostPort encoder = parse_host_port(settings.encoders.at(targets.size())).value();
    targets.push_back({encoder.host, input, passphrase});
  }
  route_srt_log(log_input);
  auto splitter = SrtSplitter::open(settings.input, targets, log_input, copier_of(settings),
                                    calls == nullptr ? ServedCalls{} : calls->kept(),
                                    calls == nullptr ? "" : calls->kept_places());
  if (!splitter) throw std::runtime_error("relay.input: " + splitter.error());
  (*splitter)->set_hosts(encoders.addresses());
  return *std::move(splitter);
}

std::vector<std::string> addresses_of(const std::vector<ListedRecorder>& recorders) {
  std::vector<std::string> addresses(recorders.size());
  std::ranges::transform(recorders, addresses.begin(), &ListedRecorder::address);
  return addresses;
}

// A campus names its encoders in the plans.
std::filesystem::path memory_file(const RelaySettings& settings) {
  if (settings.server.state_dir.empty() || settings.encoders.empty()) return {};
  return std::filesystem::path(settings.server.state_dir) / (name_on_disk(settings) + ".encoders");
}

RecordingState recording_of(const OpenLecture& lecture, const Bulletin& bulletin) {
  const auto is_recorder = [](const auto& each) { return each.first.kind == HostKind::kRecorder; };
  if (!lecture.is_lit() || std::ranges::none_of(bulletin.hosts, is_recorder)) return RecordingState::kOff;
  return lecture.is_unrecorded ? RecordingState::kUnkept : RecordingState::kKept;
}

}  // namespace

std::string name_on_disk(const RelaySettings& settings) {
  return "relay-" + (settings.id ? std::to_string(*settings.id) : settings.listen);
}

ServedStream::ServedStream(const RelaySettings& settings, const Server& server, const TicketVerifier* sibling)
    : settings_(settings),
      server_(server),
      router_(std::make_shared<RequestRouter>(
          settings, server.basics.clock(),
          [has_posts = has_posts_, &loop = server.basics.loop()] {
            *has_posts = true;
            loop.wake();
          },
          sibling)),
      encoders_(server.basics.loop(), settings.encoders,
                settings.encoders.empty() ? AddressBook::Start::kAtOnce : AddressBook::Start::kWithOneFound,
                [this] { follow_plan(); }),
      memory_(server.basics.loop(), memory_file(settings), settings.encoders),
      recorders_(server.basics.loop(), addresses_of(settings.recorders), AddressBook::Start::kAtOnce, [] {}),
      keeper_(
          server.basics.loop(), settings.server, name_on_disk(settings), server.driver,
          {.send = [this](const Address& to, ByteView message) { send_upward(to, message); },
           .dependants = [this] { return relay_ == nullptr ? std::vector<Address>{} : relay_->children(); },
           .on_ended = [this] { begin_lecture(encoders()); }}),
      calls_(open_call_file(settings, server.basics.loop())),
      splitter_(open_splitter(settings, encoders_, calls_.get())) {
  tell_splitter();
}

void ServedStream::tell_splitter() {
  if (splitter_) splitter_->follow(keeper_.plan().id, !awaits_start(keeper_.plan()));
}

void ServedStream::start(const std::string& contact, const Address& fleet_address) {
  contact_ = contact;
  heartbeats_.emplace(monotonic_now(), draw_seed(), name(), server_.id, settings_.site, contact, keeper_,
                      [this](const Address& to, ByteView message) { send_upward(to, message); });
  heartbeats_->set_listed(settings_.is_listed);
  heartbeats_->set_copies_source(splitter_ != nullptr);
  begin_lecture(memory_.recall(encoders_.addresses()));
  publish_contacts(status(now()));
  encoders_.follow(fleet_address);
  recorders_.follow(fleet_address);
}

LecturePlan ServedStream::whole_plan(const std::vector<Address>& encoders) const {
  if (carriage_) return carriage_->plan(now());
  LecturePlan plan{.id = keeper_.plan().id, .stream = name(), .booked_seats = settings_.class_size};
  for (const Address& encoder : encoders) plan.encoders.push_back({encoder});
  return plan;
}

void ServedStream::follow_plan(const std::vector<Address>& encoders) {
  if (carriage_ || !settings_.server.is_of_campus()) server_.host->follow(now(), whole_plan(encoders));
}

void ServedStream::follow(const OpenLecture& lecture, const Bulletin& bulletin) {
  if (!carriage_) carriage_.emplace(server_.id);
  carriage_->follow(lecture, bulletin);
  end_vote_.follow(lecture, bulletin);
  recording_ = recording_of(lecture, bulletin);
  follow_plan();
  publish_contacts(status(now()));
}

void ServedStream::on_viewer_opened(Instant now) {
  if (carriage_) carriage_->on_wanted(now);
  if (relay_ == nullptr) follow_plan();
}

// It begins with the hosts that it knew, and then takes any others that the names mean as a change.
void ServedStream::begin_lecture(const std::vector<Address>& encoders) {
  at_last_end_ = status(now());
  if (heartbeats_) heartbeats_->note_new_lecture();
  let_relay_go();
  if (is_between_lectures()) router_->desk().set_hour(CaptionDesk::Hour::kBetweenLectures);
  // Lines that the desk still holds were posted to the last lecture.
  router_->desk().take_lines(monotonic_now(), [](std::uint64_t /*line*/, Duration /*age*/) { return true; });
  router_->set_lecture(keeper_.plan());
  router_->set_source(SourceState::kNotStarted);
  follow_plan(encoders);
  follow_plan();
}

void ServedStream::let_relay_go() {
  if (const std::unique_ptr<LastFrames> frames = relay_ == nullptr ? nullptr : relay_->last_frames(now())) {
    epilogue_ = std::make_unique<Epilogue>(now(), server_.id, carried_, name(), std::move(*frames),
                                           caption_port_->captions().transcript(), server_.driver);
  }
  earlier_caption_lines_ = caption_lines();
  caption_port_.reset();
  relay_ = nullptr;
}

void ServedStream::on_attached(Relay& relay) {
  relay_ = &relay;
  carried_ = keeper_.plan().id;
  due_at_ = kLongAgo;
  caption_port_.emplace(server_.basics.clock(), router_->desk(), relay, keeper_, server_.driver,
                        [this](ConnectionId viewer) {
                          return last_picture_ && server_.ports->came_after(viewer, *last_picture_);
                        });
}

void ServedStream::on_detached(LectureId lecture) {
  if (lecture != keeper_.plan().id) return;
  let_relay_go();
}

void ServedStream::on_datagram(const Address& from, ByteView datagram) {
  due_at_ = kLongAgo;
  const auto [message, is_foreign] = keeper_.sort(from, datagram);
  tell_splitter();
  if (!settings_.server.is_of_campus() && !is_between_lectures())
    router_->desk().set_hour(CaptionDesk::Hour::kInLecture);
  // A standby's trains are timed as they are read.
  if (is_link_trial(message)) server_.basics.loop().keep_pace(kTrainsGoOn);
  if (Carriage::is_call(message)) return on_viewer_opened(now());
  if (carriage_ && end_vote_.on_message(from, message, keeper_)) return;
  if (message.empty() || heartbeats_->on_datagram(monotonic_now(), from, message) || is_foreign ||
      relay_ == nullptr)
    return;
  if (!take_full_holders(message) && !caption_port_->captions().on_server_message(now(), from, message))
    server_.host->on_server_message(now(), keeper_.plan().id, from, message);
}

bool ServedStream::take_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  due_at_ = kLongAgo;
  return caption_port_ && server_.ports->lecture_of(connection) == keeper_.plan().id &&
         caption_port_->captions().on_viewer_message(now, connection, message);
}

void ServedStream::on_visit_ended(const Visit& visit) {
  if (visit.end == VisitEnd::kSilent) heartbeats_->note_silent_visit();
}

void ServedStream::send_upward(const Address& to, ByteView message) {
  if (relay_ != nullptr) return relay_->send_upward(now(), to, message);
  send_in_session(keeper_, to, {}, message);
}

std::vector<Address> ServedStream::encoders() const {
  return relay_ == nullptr ? encoders_.addresses() : relay_->encoders();
}

Instant ServedStream::poll(Instant machine_now) {
  if (machine_now < due_at_ && !*has_posts_) return due_at_;
  if (has_posts_->exchange(false)) {
    if (carriage_) carriage_->on_posted(now());
    if (relay_ == nullptr) follow_plan();
  }
  const Instant captions_due = caption_port_
                                   ? server_.basics.clock().to_machine(std::min(
                                         caption_port_->poll(machine_now), now() + kHousekeepingPeriod))
                                   : kNever;
  return due_at_ = std::min(captions_due, heartbeats_->on_wake(machine_now));
}

RelayStatus ServedStream::status(Instant now) const {
  RelayStatus status = relay_ == nullptr ? RelayStatus{} : relay_->status(now);
  add_totals(status, at_last_end_);
  return status;
}

void ServedStream::keep_house(Instant now, const std::string& contact, bool has_lapsed_certificate,
                              const EndVote::Time& time) {
  follow_plan();
  if (!carriage_) {
    std::vector<Address> servers = encoders();
    memory_.keep(servers);
    std::ranges::copy(recorders_.addresses(), std::back_inserter(servers));
    keeper_.remind(servers);
  }
  if (calls_) calls_->keep(splitter_->served(), splitter_->places());
  if (splitter_)
    splitter_->set_hosts(encoders(), relay_ == nullptr ? std::vector<Address>{} : relay_->successors(now));
  const RelayStatus own = status(now);
  contact_ = contact;
  publish_contacts(own);
  if (carriage_) end_if_run_out(now, own, time);
  if (relay_ == nullptr) return;
  due_at_ = kLongAgo;
  relay_->set_recording(recording_);
  if (carriage_) relay_->set_recording_sign(carriage_->is_lit());
  if (carriage_) carriage_->keep_house(now, own, keeper_);
  tell_of_holders(now);
  heartbeats_->set_certificate_lapsed(has_lapsed_certificate);
  heartbeats_->on_turn(monotonic_now(), own, relay_->encoders());
}

void ServedStream::end_if_run_out(Instant now, const RelayStatus& status, const EndVote::Time& time) {
  end_vote_.set_live(status.attached && !status.starved && status.source == SourceState::kLive);
  end_vote_.keep_house(now, time, status.attached && status.source != SourceState::kLive, keeper_);
  if (end() || carriage_->has_run_out(time.wall, status.source, time.control_silence))
    server_.host->end(now, lecture());
}

void ServedStream::report_end(HostReport& report) const {
  if (end()) report.run_out.push_back(lecture());
  if (end_vote_.has_voted()) report.voted_out.push_back(lecture());
}

void ServedStream::publish_contacts(const RelayStatus& status) {
  std::vector<std::string> contacts = status.other_relays;
  if (relay_ != nullptr) {
    contacts.insert(contacts.begin(), contact_);
  } else {
    for (wire::Offer& offer : server_.host->carriers_of(keeper_.plan().id))
      contacts.push_back(std::move(offer.contact));
  }
  router_->set_contacts(std::move(contacts));
  // A relay that does not carry the lecture cannot tell, and leaves it to those that do.
  router_->set_source(relay_ != nullptr ? status.source : SourceState::kLive);
  if (!settings_.server.is_of_campus()) follow_source(status);
}

void ServedStream::follow_source(const RelayStatus& status) {
  const bool hears_leader = status.attached && !status.starved;
  const bool is_live = hears_leader && status.source == SourceState::kLive;
  if (is_live) live_at_ = monotonic_now();
  std::optional<SourceState> source = hears_leader ? std::optional(status.source) : std::nullopt;
  // The plan may tell of the start before the stream does.
  if (keeper_.plan().revision == 1 && monotonic_now() < keeper_.plans().revised_at() + 2s)
    source = SourceState::kLive;
  const auto ahead = keeper_.plans().clock_ahead(monotonic_now(), server_.basics.clock().wall());
  router_->set_lecture(keeper_.plan(), source, ahead);
  const auto second = std::chrono::floor<std::chrono::seconds>(server_.basics.clock().wall());
  server_.ports->expel_for_start_after(std::min(router_->began(), second));
  last_picture_.reset();
  if (!is_live && keeper_.plan().phase != LecturePhase::kAwaited) {
    // The plan is revised only while there is a source, and a restart does not forget that.
    const Duration age = monotonic_now() - std::max(live_at_, keeper_.plans().revised_at());
    last_picture_ =
        std::chrono::ceil<std::chrono::seconds>(server_.basics.clock().wall() - age + std::min(ahead, 0s));
  }
  if (!is_between_lectures()) return;
  using enum CaptionDesk::Hour;
  // The news that the lecture has begun may come after its pictures.
  const CaptionDesk::Hour heard = status.source == SourceState::kLive ? kInLecture : kBetweenLectures;
  router_->desk().set_hour(hears_leader ? heard : kInDoubt);
}

bool ServedStream::is_between_lectures() const {
  const LecturePlan& plan = keeper_.plan();
  return !settings_.server.is_of_campus() && plan.phase == LecturePhase::kAwaited && number_of(plan.id) > 1;
}

void ServedStream::tell_of_holders(Instant now) {
  const auto list = holders_.next_list(now, server_.id, router_->verifier().max_devices(),
                                       server_.ports->personal_seats(relay_->seats()));
  for (const Address& encoder : relay_->encoders()) {
    if (list && encoder != Address{}) send_upward(encoder, wire::write(*list).view());
  }
  router_->verifier().bar(holders_.barred(now));
}

bool ServedStream::take_full_holders(ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && wire::dispatch<FullHolders>(envelope->message, [this](const FullHolders& full) {
           const std::vector<ConnectionId> surplus =
               holders_.take(now(), full, server_.ports->personal_seats(relay_->seats()));
           router_->verifier().bar(holders_.barred(now()));
           for (const ConnectionId connection : surplus) server_.ports->expel(connection);
         });
}

std::uint64_t ServedStream::caption_lines() {
  return earlier_caption_lines_ + (caption_port_ ? caption_port_->captions().log().end() : 0);
}

}  // namespace holdfast::inline service
