#include "service/relay_server/served_streams.h"

#include <sstream>

#include "control/timetable/room_turns.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/relay_server/instructor_door.h"
#include "service/relay_server/launch_door.h"
#include "service/server/log.h"
#include "service/server/own_address.h"
#include "transport/net/places.h"

namespace holdfast::inline service {

ServedStreams::ServedStreams(const RelaySettings& settings, const ServedStream::Server& server)
    : settings_(settings), server_(server) {
  revocations_.take(settings.access);
  if (const std::filesystem::path folder = settings.server.state_dir; !folder.empty()) {
    transcripts_.emplace(server.basics.loop(), folder / (name_on_disk(settings) + ".transcripts"));
  }
  if (!settings.server.is_of_campus()) {
    front_ = streams_.try_emplace({}, settings, server).first->second.router();
    front_->verifier().refuse(revocations_.all());
    switchboard_.connect({.front = front_, .recorders = settings.recorders});
    return;
  }
  switchboard_.open_launch_door(launch_door(settings.server));
  switchboard_.open_instructor_door(instructor_door(settings.server));
  settings_.encoders.clear();
  settings_.recorders.clear();
  recall_ends();
  // No captioner has it.
  settings_.access.caption_token = make_secret();
  front_ = std::make_shared<RequestRouter>(settings_, server.basics.clock());
  control_.emplace(server.basics.loop(), settings.server, host_of(server.id), [this] { follow_bulletin(); });
  revocations_.keep_on_disk(server.basics.loop(), settings.server.state_dir, control_->bulletin());
  courier_.emplace(host_of(server.id), server.driver, *control_);
  switchboard_.connect({front_, std::make_shared<Bulletin>()});
}

Address ServedStreams::farthest_peer() const {
  if (control_) {
    const bool is_local = is_loopback(parse_host_port(settings_.listen).value()) &&
                          is_loopback(parse_host_port(settings_.server.control.front()).value());
    return is_local || !settings_.fleet_listen.empty() ? loopback_address(1) : Address{.port = 1};
  }
  std::vector<Address> encoders = streams_.begin()->second.encoders();
  std::erase(encoders, Address{});
  return std::ranges::max(encoders, {}, [](const Address& encoder) {
    return std::pair(!is_ipv4(encoder), !is_loopback(encoder));
  });
}

void ServedStreams::start(const std::string& contact, const Address& fleet_address) {
  contact_ = contact;
  fleet_address_ = fleet_address;
  if (!control_) {
    switchboard_.tell_fleet_port(fleet_address.port);
    return streams_.begin()->second.start(contact, fleet_address);
  }
  own_address_ = fleet_address;
  if (is_wildcard(fleet_address)) follow_own_name();
  front_->set_contacts({contact});
  follow_bulletin();
}

// DNS may come up after this host, and the name of one that it replaces may move later.
void ServedStreams::follow_own_name() {
  const std::string& name = settings_.advertise.empty() ? settings_.listen : settings_.advertise;
  const HostPort place{parse_advertised(name, 1).value().host, fleet_address_.port};
  own_address_ = find_own_address(place, settings_.server);
  name_watch_.emplace(server_.basics.loop(), AddressBook::kLookUpPeriod,
                      [this, place, server = settings_.server, known = own_address_.value_or(Address{})](
                          bool /*is_asked*/) mutable -> SideThread::Sequel {
                        const Address found = find_own_address(place, server, known).value_or(known);
                        if (std::exchange(known, found) == found) return {};
                        return [this, found] { own_address_ = found; };
                      });
}

ServedStream& ServedStreams::serve(const LecturePlan& plan) {
  if (ServedStream* known = find(plan.id)) return *known;
  RelaySettings own = settings_;
  own.server.stream = plan.stream;
  own.server.lecture = plan.id;
  own.access.caption_token = caption_key(own.server.fleet_secret, plan.id);
  own.is_listed = false;
  ServedStream& stream = streams_.try_emplace(plan.id, own, server_, &front_->verifier()).first->second;
  stream.start(contact_, fleet_address_);
  return stream;
}

void ServedStreams::follow_bulletin() {
  const Bulletin& bulletin = control_->bulletin();
  revocations_.take(bulletin);
  shut_out_revoked();
  server_.host->set_listed_contacts(contacts_in(bulletin));
  for (auto& [id, stream] : streams_) {
    if (!bulletin.lectures.contains(id)) server_.host->end(server_.basics.clock().now(), id);
  }
  for (const auto& [id, lecture] : bulletin.lectures) {
    if (!lecture.is_placed()) continue;
    ServedStream& stream = serve(lecture.plan);
    stream.follow(lecture, bulletin);
    if (ends_.contains(id)) stream.take_end(ends_.at(id));
  }
  note_starts();
  connect_lines();
}

// A captioner in a room hears the lectures before and after too.
void ServedStreams::note_starts() {
  const Instant now = monotonic_now();
  const auto own = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const auto time = control_->campus_time(now).value_or(own);
  for (const auto& [id, lecture] : control_->bulletin().lectures) {
    ServedStream* stream = find(id);
    if (stream == nullptr) continue;
    const BookedLecture& booking = lecture.booking;
    const bool has_room = !booking.room.empty();
    const bool has_begun = time >= booking.shown_from() + (has_room ? kRunUpOfARoom : 0s);
    CaptionDesk& desk = stream->caption_desk();
    desk.set_hour(has_begun ? CaptionDesk::Hour::kInLecture : CaptionDesk::Hour::kBeforeItsStart);
    desk.set_end(has_room ? now + (booking.until - time) - clock_lag(time, own) : kNever);
  }
}

// The door answers for the relays' own ends as for control's.
void ServedStreams::connect_lines() {
  Switchboard::Lines lines{front_, control_->share()};
  std::shared_ptr<Bulletin> amended;
  for (const auto& [id, lecture] : control_->bulletin().lectures) {
    const ServedStream* stream = find(id);
    if (stream == nullptr) continue;
    if (stream->end()) {
      if (!amended) lines.bulletin = amended = std::make_shared<Bulletin>(control_->bulletin());
      amended->end(*stream->end(), id);
    } else {
      lines.by_stream[lecture.plan.stream] = stream->router();
    }
  }
  switchboard_.connect(std::move(lines));
}

void ServedStreams::recall_ends() {
  const std::filesystem::path folder = settings_.server.state_dir;
  if (folder.empty()) return;
  ends_file_.emplace(server_.basics.loop(), folder / (name_on_disk(settings_) + ".ends"),
                     KeptText::Outlasts::kPowerCut);
  std::istringstream lines(ends_file_->kept());
  std::string lecture;
  for (std::uint32_t until = 0; lines >> lecture >> until;) {
    if (const auto id = parse_hex_id(lecture)) ends_[LectureId{*id}] = sys_seconds(until * 1s);
  }
}

void ServedStreams::keep_ends() {
  const std::map<LectureId, sys_seconds> before = ends_;
  for (const auto& [id, stream] : streams_) {
    if (const std::optional<sys_seconds> end = stream.end()) ends_[id] = *end;
  }
  std::erase_if(ends_, [this](const auto& each) { return control_->bulletin().has_ended(each.first); });
  if (ends_ == before) return;
  connect_lines();
  std::string lines;
  for (const auto& [id, until] : ends_)
    lines += format_lecture_id(id) + ' ' + std::to_string(until.time_since_epoch().count()) + '\n';
  if (ends_file_) ends_file_->keep(std::move(lines));
}

ServedStream* ServedStreams::find(LectureId lecture) {
  const auto found = control_ ? streams_.find(lecture) : streams_.begin();
  return found == streams_.end() ? nullptr : &found->second;
}

void ServedStreams::shut_out_revoked() {
  front_->verifier().refuse(revocations_.all());
  server_.ports->expel_revoked(revocations_.all());
  const Instant now = server_.basics.clock().now();
  switchboard_.hold_viewers(control_ && courier_ && control_->bulletin().revision > 0 &&
                            (revocations_.is_behind(now) || courier_->is_behind()));
}

void ServedStreams::keep_seats_for_later(const HostOffer& offer) {
  const auto listed = control_->bulletin().hosts.find(host_of(server_.id));
  const double part = listed == control_->bulletin().hosts.end() ? 0 : listed->second.kept_percent / 100.0;
  later_classes_.post({.seat = {.seats = std::llround(part * offer.max_viewers),
                                .bytes_per_s = std::llround(part * offer.egress_mbps * 1e6 / 8),
                                .cpu = std::llround(part * Ledger::Claim::kWholeCpu)},
                       .booked = 1});
}

void ServedStreams::take_attendance(Instant now) {
  if (!control_->bulletin().takes_attendance || now < roll_call_at_) return;
  roll_call_at_ = now + kRollCallPeriod;
  if (!attendance_) attendance_.emplace(server_.basics.loop(), settings_.server, server_.id);
  const sys_seconds second = control_->best_time(monotonic_now());
  std::vector<Stay> seen;
  for (const LectureId lecture : server_.host->carried()) {
    for (const ConnectionId seat : server_.host->relay(lecture)->seats()) {
      std::string holder = server_.ports->student_of(seat);
      if (!holder.empty() && holder.size() <= kMaxHolderBytes)
        seen.push_back({lecture, std::move(holder), second, second + 1s});
    }
  }
  attendance_->add(std::move(seen));
}

void ServedStreams::keep_transcripts() {
  for (auto& [id, stream] : streams_) {
    Transcript* transcript = stream.transcript();
    if (transcript == nullptr) continue;
    const TranscriptStore::Now now{server_.basics.clock().now(),
                                   std::chrono::floor<Duration>(std::chrono::system_clock::now()),
                                   control_ ? control_->campus_time(monotonic_now()) : std::nullopt};
    // A pause that is open in a stored bulletin may have ended since.
    transcripts_->keep(now, stream.lecture(), *transcript,
                       control_ && control_->bulletin().pauses.contains(stream.lecture()));
  }
  transcripts_->forget_if([this](LectureId lecture) {
    if (control_) return control_->bulletin().has_ended(lecture) && !streams_.contains(lecture);
    return lecture != streams_.begin()->second.lecture();
  });
}

void ServedStreams::on_datagram(const Address& from, ByteView datagram) {
  const auto [lecture, rest] = LectureDatagram::open(datagram).value_or(LectureDatagram{});
  if (lecture != LectureId{}) revocations_.hear(from);
  if (epilogues_.contains(lecture))
    epilogues_.at(lecture)->on_message(server_.basics.clock().now(), from, rest);
  if (ServedStream* stream = find(lecture)) return stream->on_datagram(from, datagram);
  if (lecture != LectureId{}) return;
  revocations_.on_message(server_.basics.clock().now(), from, rest);
  if (!courier_) return;
  if (BulletinCourier::is_first_question(rest)) {
    for (auto& [id, stream] : streams_) stream.tell_end(from);
  }
  courier_->on_message(server_.basics.clock().now(), from, rest);
}

Instant ServedStreams::poll(Instant machine_now) {
  Instant due = kNever;
  for (auto& [id, stream] : streams_) due = std::min(due, stream.poll(machine_now));
  const ServerClock& clock = server_.basics.clock();
  for (const auto& [id, epilogue] : epilogues_) {
    if (const Instant next = epilogue->poll(clock.now()); next != kNever)
      due = std::min(due, clock.to_machine(next));
  }
  return due;
}

void ServedStreams::keep_epilogues(Instant now) {
  for (auto& [id, stream] : streams_) {
    std::unique_ptr<Epilogue> epilogue = stream.take_epilogue();
    // If the lecture goes on at other relays, its recorders must turn to those.
    if (!epilogue || (control_ && control_->bulletin().lectures.contains(id))) continue;
    const LectureId lecture = epilogue->lecture();
    epilogues_[lecture] = std::move(epilogue);
  }
  std::erase_if(epilogues_, [now](const auto& each) { return each.second->is_over(now); });
}

void ServedStreams::keep_house(Instant now, HostReport report, bool has_lapsed_certificate) {
  contact_ = report.offer.contact;
  keep_epilogues(now);
  EndVote::Time time;
  if (control_)
    time = {control_->best_time(monotonic_now()), control_->campus_time({}).has_value(), control_->silence()};
  for (auto each = streams_.begin(); each != streams_.end();) {
    auto& [id, stream] = *each;
    if (control_ && !control_->bulletin().lectures.contains(id) && server_.host->relay(id) == nullptr) {
      ended_caption_lines_ += stream.caption_lines();
      ended_caption_refusals_ += stream.router()->desk().refusals();
      each = streams_.erase(each);
    } else {
      stream.keep_house(now, contact_, has_lapsed_certificate, time);
      stream.report_end(report);
      ++each;
    }
  }
  if (transcripts_) keep_transcripts();
  if (control_) keep_ends();
  if (control_) revocations_.keep_house(now, control_->is_current());
  if (courier_) courier_->keep_house(now);
  shut_out_revoked();
  if (!control_) return;
  if (const auto origin = control_->campus_time({})) front_->verifier().go_by_campus_time(*origin);
  note_starts();
  take_attendance(now);
  keep_seats_for_later(report.offer);
  front_->set_contacts({contact_});
  report.offer.id = host_of(server_.id);
  report.offer.site = settings_.site;
  if (settings_.egress_mbps > 0) report.offer.least_kbps = to_kbps(kLowestAllowedMbps);
  report.offer.address = own_address_.value_or(Address{});
  if (!own_address_) report.fault = "Other servers cannot call it: " + own_address_.error() + '.';
  report.has_untold_stays = attendance_ && attendance_->has_untold();
  report.carried = server_.host->carried();
  if (has_lapsed_certificate) report.fault = "Its certificate has expired.";
  control_->report(std::move(report));
}

void ServedStreams::use_keys(const Keyring& keys) {
  front_->verifier().reload(keys);
  revocations_.take(keys.settings());
  shut_out_revoked();
  if (!control_) front_->desk().reload(keys.settings());
}

std::vector<Figure> ServedStreams::figures() {
  std::uint64_t lines = ended_caption_lines_;
  std::uint64_t refusals = ended_caption_refusals_ + (control_ ? front_->desk().refusals() : 0);
  for (auto& [id, stream] : streams_) {
    lines += stream.caption_lines();
    refusals += stream.router()->desk().refusals();
  }
  std::vector<Figure> sums{
      {"relay_caption_lines_total", "Lines of captions that have reached it from the encoders",
       static_cast<double>(lines)},
      {"relay_caption_refusals_total", "Posts of captions that it has refused",
       static_cast<double>(refusals)}};
  if (control_) {
    sums.push_back(
        {"relay_lectures", "Lectures that it carries", static_cast<double>(server_.host->carried().size())});
    sums.push_back(
        {"relay_control_reached", "1 if a control host answers it", control_->trouble().empty() ? 1.0 : 0.0});
  }
  return sums;
}

}  // namespace holdfast::inline service
