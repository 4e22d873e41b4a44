#include "service/relay_server/served_stream.h"

#include "core/fleet/envelope.h"
#include "service/server/input_log.h"
#include "transport/net/places.h"
#include "transport/srt/srt_log.h"

namespace holdfast::inline service {
namespace {

std::unique_ptr<SrtSplitter> open_splitter(const RelaySettings& settings, const AddressBook& encoders) {
  if (settings.input.empty()) return nullptr;
  std::vector<CopyTarget> targets;
  for (const auto& [input, passphrase] : settings.encoder_inputs) {
    const HostPort encoder = parse_host_port(settings.encoders.at(targets.size())).value();
    targets.push_back({encoder.host, input, passphrase});
  }
  route_srt_log(log_input);
  auto splitter = SrtSplitter::open(settings.input, targets, log_input);
  if (!splitter) throw std::runtime_error("relay.input: " + splitter.error());
  (*splitter)->set_hosts(encoders.addresses());
  return *std::move(splitter);
}

}  // namespace

ServedStream::ServedStream(const RelaySettings& settings, const Server& server, AddressBook::Start lookup)
    : settings_(settings),
      server_(server),
      router_(settings, server.basics.clock(), [this] { server_.basics.loop().wake(); }),
      encoders_(server.basics.loop(), settings.encoders, lookup, [this] { follow_plan(); }),
      keeper_(
          server.basics.loop(), settings.server,
          "relay-" + (settings.id ? std::to_string(*settings.id) : settings.listen), server.driver,
          {.send = [this](const Address& to, ByteView message) { send_upward(to, message); },
           .dependants = [this] { return relay_ == nullptr ? std::vector<Address>{} : relay_->children(); },
           .on_ended = [this] { begin_lecture(); }}),
      splitter_(open_splitter(settings, encoders_)) {}

void ServedStream::start(const std::string& contact, const Address& fleet_address) {
  heartbeats_.emplace(
      monotonic_now(), draw_seed(), name(), server_.id, settings_.site, contact, keeper_,
      [this](const Address& to, ByteView message) { send_upward(to, message); },
      server_.basics.recorder_following([this] { return keeper_.plan().id; }));
  heartbeats_->set_listed(settings_.is_listed);
  heartbeats_->set_copies_source(splitter_ != nullptr);
  begin_lecture();
  publish_contacts(contact, status(now()));
  encoders_.follow(fleet_address);
}

LecturePlan ServedStream::whole_plan() const {
  LecturePlan plan = keeper_.plan();
  if (plan.encoders.empty()) {
    for (const Address& encoder : encoders_.addresses()) plan.encoders.push_back({encoder});
  }
  if (plan.relays.empty()) {
    for (const std::uint32_t relay : settings_.carriers) plan.relays.push_back({RelayId{relay}});
  }
  if (plan.booked_seats == 0) plan.booked_seats = settings_.class_size;
  return plan;
}

void ServedStream::follow_plan() {
  server_.host->follow(now(), whole_plan());
}

void ServedStream::begin_lecture() {
  at_last_end_ = status(now());
  caption_port_.reset();
  relay_ = nullptr;
  router_.set_lecture(keeper_.plan());
  router_.set_source(SourceState::kNotStarted);
  follow_plan();
}

void ServedStream::on_attached(Relay& relay) {
  relay_ = &relay;
  caption_port_.emplace(server_.basics.clock(), router_.desk(), relay, keeper_, server_.driver);
}

void ServedStream::on_detached(LectureId lecture) {
  if (lecture != keeper_.plan().id) return;
  caption_port_.reset();
  relay_ = nullptr;
}

void ServedStream::on_datagram(const Address& from, ByteView datagram) {
  const auto [message, is_foreign] = keeper_.sort(from, datagram);
  if (message.empty() || heartbeats_->on_datagram(monotonic_now(), from, message) || is_foreign ||
      relay_ == nullptr)
    return;
  if (!take_full_holders(message) && !caption_port_->captions().on_server_message(now(), from, message))
    server_.host->on_server_message(now(), keeper_.plan().id, from, message);
}

bool ServedStream::take_viewer_message(Instant now, ConnectionId connection, ByteView message) {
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
  const Instant captions_due = caption_port_
                                   ? server_.basics.clock().to_machine(std::min(
                                         caption_port_->poll(machine_now), now() + kHousekeepingPeriod))
                                   : kNever;
  return std::min(captions_due, heartbeats_->on_wake(machine_now));
}

RelayStatus ServedStream::status(Instant now) const {
  RelayStatus status = relay_ == nullptr ? RelayStatus{} : relay_->status(now);
  add_totals(status, at_last_end_);
  return status;
}

void ServedStream::keep_house(Instant now, const std::string& contact, bool has_lapsed_certificate) {
  follow_plan();
  keeper_.remind(encoders());
  if (splitter_)
    splitter_->set_hosts(encoders(), relay_ == nullptr ? std::vector<Address>{} : relay_->successors(now));
  const RelayStatus own = status(now);
  publish_contacts(contact, own);
  if (relay_ == nullptr) return;
  tell_of_holders(now);
  heartbeats_->set_certificate_lapsed(has_lapsed_certificate);
  heartbeats_->on_turn(monotonic_now(), own, relay_->encoders());
}

void ServedStream::publish_contacts(const std::string& own, const RelayStatus& status) {
  std::vector<std::string> contacts = status.other_relays;
  if (relay_ != nullptr) {
    contacts.insert(contacts.begin(), own);
  } else {
    for (wire::Offer& offer : server_.host->carriers_of(keeper_.plan().id))
      contacts.push_back(std::move(offer.contact));
  }
  router_.set_contacts(std::move(contacts));
  // A relay that does not carry the lecture cannot tell, and leaves it to those that do.
  router_.set_source(relay_ != nullptr ? status.source : SourceState::kLive);
}

void ServedStream::tell_of_holders(Instant now) {
  const auto list = holders_.next_list(now, server_.id, router_.verifier().limit(),
                                       server_.ports->personal_seats(relay_->seats()));
  for (const Address& encoder : relay_->encoders()) {
    if (list && encoder != Address{}) send_upward(encoder, wire::write(*list).view());
  }
  router_.verifier().bar(holders_.barred(now));
}

bool ServedStream::take_full_holders(ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && wire::dispatch<FullHolders>(envelope->message, [this](const FullHolders& full) {
           const std::vector<ConnectionId> surplus =
               holders_.take(now(), full, server_.ports->personal_seats(relay_->seats()));
           router_.verifier().bar(holders_.barred(now()));
           for (const ConnectionId connection : surplus) server_.ports->expel(connection);
         });
}

void ServedStream::use_keys(const Keyring& keys) {
  router_.verifier().reload(keys);
  router_.desk().reload(keys.settings());
}

std::vector<Figure> ServedStream::figures() {
  return caption_port_ ? caption_port_->figures() : std::vector<Figure>{};
}

}  // namespace holdfast::inline service
