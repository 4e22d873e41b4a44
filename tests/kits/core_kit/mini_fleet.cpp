#include "kits/core_kit/mini_fleet.h"

#include <algorithm>
#include <utility>

#include "core/base/invariant.h"

namespace holdfast {

// Added to the id of a viewer that has reloaded.
constexpr std::uint64_t kNextLife = std::uint64_t{1} << 32;
namespace {

constexpr unsigned kViewerShift = 32;

ConnectionId relays_name_for(std::size_t viewer, ConnectionId connection) {
  return ConnectionId{viewer << kViewerShift | raw(connection)};
}

Packet server_packet(std::size_t from, const Address& to) {
  const bool is_encoder = to.port % MiniFleet::kSecondEncoder == 0;
  return {.hop = is_encoder ? Hop::kToEncoder : Hop::kServerToRelay, .from = from, .to = to.port};
}

// Whoever takes a core may give it input, so it is polled next.
auto& core_of(auto& node) {
  node.due = kLongAgo;
  return node.core;
}

class AdjustableSource final : public Source {
 public:
  AdjustableSource(const ScreenModel& screen, Instant start) : inner_(screen, 1, start) {}

  void resize() { resized_ = true; }
  void spoil(int frames) { to_spoil_ = frames; }
  void slow_down(Duration each) { extra_time_ = each; }
  void slow_down_join_keys(Duration each) { extra_key_time_ = each; }
  void hold_still(bool is_still) { is_still_ = is_still; }
  void end(bool has_ended) { has_ended_ = has_ended; }
  void fill_host(bool is_full) { is_host_full_ = is_full; }
  [[nodiscard]] bool rests() const { return rests_; }
  void join_call(Instant now) { live_since_ = now; }
  void delay_sender(Duration lag) { senders_lag_ = lag; }
  void date(std::function<Made(Instant)> made) { made_ = std::move(made); }

  [[nodiscard]] SourceFormat format() const override { return inner_.format(); }
  [[nodiscard]] SourceState state() const override {
    return has_ended_ ? SourceState::kEnded : inner_.state();
  }
  [[nodiscard]] bool is_still_image() const override { return is_still_; }
  [[nodiscard]] Instant live_since() const override { return live_since_; }
  [[nodiscard]] Instant presented_since() const override {
    return live_since_ == kLongAgo ? kLongAgo : live_since_ - 1min;
  }
  [[nodiscard]] bool is_before(const SenderStamp& own, const SenderStamp& shown) const override {
    return own && shown && own.time < shown.time;
  }
  void rest(Instant shown_until) override {
    rests_ = true;
    while (inner_.take_capture(shown_until)) continue;
  }
  void wake() override { rests_ = false; }
  [[nodiscard]] bool is_short_of_cores() const override { return is_host_full_; }
  std::optional<Capture> take_capture(Instant now) override {
    if (rests_) return std::nullopt;
    while (has_ended_ && inner_.take_capture(now)) continue;
    std::optional<Capture> capture = inner_.take_capture(now);
    if (!capture) return capture;
    capture->needs_key = resized_;
    capture->can_wait = true;
    capture->stamp = stamp_at(capture->at);
    taken_at_ = capture->at;
    return capture;
  }
  void encode(Instant now, const EncodeRequest& request) override {
    resized_ = resized_ && !is_key(request.kind);
    frame_at_ = taken_at_;
    if (request.kind != FrameKind::kInner) spine_at_ = taken_at_;
    inner_.encode(now + extra_time_, request);
  }
  void encode_join_key(Instant now, FrameId spine) override {
    key_at_ = spine_at_;
    inner_.encode_join_key(now + extra_key_time_, spine);
  }
  void encode_merge_key(Instant now, FrameId id) override {
    key_at_ = taken_at_;
    inner_.encode_merge_key(now + extra_key_time_, id);
  }
  std::optional<Encoded> take_encoded(Instant now) override {
    std::optional<Encoded> encoded = inner_.take_encoded(now);
    if (encoded && to_spoil_ > 0) {
      --to_spoil_;
      encoded->is_wrong = true;
    }
    if (encoded && made_) {
      const Instant at = encoded->is_join_key ? key_at_ : frame_at_;
      mark_picture(encoded->payload, at, made_(at));
    }
    return encoded;
  }
  std::optional<AudioPacket> take_audio(Instant now) override {
    std::optional<AudioPacket> packet = inner_.take_audio(now);
    if (packet) packet->stamp = stamp_at(packet->at);
    if (packet && made_) mark_sound(packet->opus, packet->at, made_(packet->at));
    return packet;
  }
  void follow(Instant now, const FollowedFrame& frame) override { inner_.follow(now, frame); }
  Following following(Instant now) override { return inner_.following(now); }
  void renumber(FrameId id) override { inner_.renumber(id); }
  bool resume(Instant now, FrameId reference, std::uint8_t slot) override {
    return inner_.resume(now, reference, slot);
  }
  [[nodiscard]] Instant deadline() const override { return inner_.deadline(); }

 private:
  [[nodiscard]] SenderStamp stamp_at(Instant at) const {
    return senders_lag_ ? SenderStamp{.line = 1, .time = (at - *senders_lag_).time_since_epoch()}
                        : SenderStamp{};
  }

  SyntheticSource inner_;
  std::optional<Duration> senders_lag_;
  Instant live_since_ = kLongAgo;
  std::function<Made(Instant)> made_;
  // The times of captures.
  Instant taken_at_;
  Instant frame_at_;
  Instant spine_at_;
  Instant key_at_;
  bool resized_ = false;
  int to_spoil_ = 0;
  bool rests_ = false;
  bool is_host_full_ = false;
  bool is_still_ = false;
  bool has_ended_ = false;
  Duration extra_time_{};
  Duration extra_key_time_{};
};

}  // namespace

// An address of all zeros would mean a name that has not been found.
Address MiniFleet::address_of(std::size_t server) {
  return {.ip = {static_cast<std::uint8_t>(server == 0 ? 1 : 0)}, .port = static_cast<std::uint16_t>(server)};
}

struct MiniFleet::EncoderNode final : ServerPort {
  EncoderNode(MiniFleet& owner, const ScreenModel& screen, const EncoderConfig& config, std::size_t index)
      : fleet(owner),
        number(index * kSecondEncoder),
        source(screen, owner.now_),
        core(owner.now_, config, source, *this, owner) {}

  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    fleet.post(server_packet(number, to), head, body);
  }

  MiniFleet& fleet;
  std::size_t number;
  AdjustableSource source;
  Encoder core;
  Instant due = kLongAgo;
  Instant wakes_at = kLongAgo;
  Duration slept{};
};

struct MiniFleet::RelayNode final : RelayHost {
  RelayNode(MiniFleet& owner, const RelayConfig& config)
      : fleet(owner), number(raw(config.id)), first_config(config), core(owner.now_, config, *this, owner) {}

  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    fleet.post(server_packet(number, to), head, body);
  }
  void send_to_viewer(ConnectionId name, ByteView head, ByteView body) override {
    fleet.post({.hop = Hop::kToViewer,
                .from = number,
                .viewer = raw(name) >> kViewerShift,
                .connection = ConnectionId{static_cast<std::uint32_t>(raw(name))}},
               head, body);
  }
  void close_viewer(ConnectionId name) override {
    fleet.close(raw(name) >> kViewerShift, ConnectionId{static_cast<std::uint32_t>(raw(name))});
  }
  void visit_ended(const Visit& /*visit*/) override {}
  [[nodiscard]] Duration round_length() const override { return fleet.declared_round; }
  void hurry(Duration span) override {
    fleet.hurried_until = std::max(fleet.hurried_until, fleet.now_ + span);
  }

  MiniFleet& fleet;
  std::size_t number;
  RelayConfig first_config;
  Relay core;
  Instant due = kLongAgo;
};

struct MiniFleet::ViewerNode final : ViewerHost {
  ViewerNode(MiniFleet& owner, const ViewerConfig& config)
      : fleet(owner), number(raw(config.id) % kNextLife), core(owner.now_, config, *this, owner) {}

  void connect(ConnectionId connection, std::string_view contact, Carrier carrier) override {
    for (const auto& relay : fleet.relays_) {
      if (contact != fleet.contact_of(relay->number)) continue;
      fleet.dials.push_back({fleet.now_, number, connection, relay->number, carrier});
      knock(fleet.dials.size() - 1, 1s);
    }
  }
  void knock(std::size_t index, Duration wait) {
    const Dial& dial = fleet.dials[index];
    if (dial.is_closed) return;
    if (fleet.answers(dial)) {
      fleet.open(number, dial.connection, dial.relay, dial.carrier);
    } else if (fleet.resends_syn && dial.carrier == Carrier::kWebSocket) {
      fleet.agenda_.emplace(fleet.now_ + wait, [=, this] { knock(index, 2 * wait); });
    }
  }
  void send(ConnectionId connection, ByteView message) override {
    fleet.post({.hop = Hop::kViewerToRelay, .viewer = number, .connection = connection}, message, {});
  }
  void close(ConnectionId connection) override {
    for (Dial& dial : fleet.dials) dial.is_closed |= dial.viewer == number && dial.connection == connection;
    fleet.close(number, connection);
  }
  bool decoder_ready() override { return fleet.now_ >= decoder_free_at; }
  void decode(const DecodeOrder& order) override {
    decoder_free_at = fleet.now_ + decode_time;
    if (decode_time > Duration{}) {
      fleet.agenda_.emplace(decoder_free_at,
                            [&owner = fleet, at = number] { owner.viewers_[at]->due = kLongAgo; });
    }
    invariant(fleet.pictures_.contains({order.frame, order.checksum}),
              "a picture is the one that was encoded");
  }
  void play(const SoundOrder& /*order*/) override {}

  MiniFleet& fleet;
  std::size_t number;
  std::uint64_t bytes_sent_to = 0;
  Duration decode_time{};
  Instant decoder_free_at = kLongAgo;
  Viewer core;
  Instant due = kLongAgo;
};

MiniFleet::MiniFleet(const ScreenModel& screen, std::uint32_t encoders)
    : MiniFleet(screen, std::vector(encoders, encoders > 1 ? std::vector{RelayId{1}, RelayId{2}}
                                                           : std::vector<RelayId>{})) {}

MiniFleet::MiniFleet(const ScreenModel& screen, const std::vector<std::vector<RelayId>>& voters) {
  for (std::uint32_t index = 0; index < voters.size(); ++index) {
    EncoderConfig config{.seed = 1 + index, .index = index, .voters = voters[index]};
    if (voters.size() > 1) config.peer = address_of((1 - index) * kSecondEncoder);
    encoders_.push_back(std::make_unique<EncoderNode>(*this, screen, config, index));
  }
}

MiniFleet::~MiniFleet() = default;

std::size_t MiniFleet::add_relay(std::size_t parent, const RelayConfig& limits, std::size_t slots) {
  const auto number = static_cast<std::uint32_t>(relays_.size() + 1);
  std::vector<Address> encoders{address_of(parent)};
  if (parent == 0 && std::min(encoders_.size(), slots) > 1) encoders.push_back(address_of(kSecondEncoder));
  relays_.push_back(
      std::make_unique<RelayNode>(*this, RelayConfig{.seed = 100 + number,
                                                     .id = RelayId{number},
                                                     .contact = contact_of(number),
                                                     .encoders = encoders,
                                                     .appointed = limits.appointed,
                                                     .listed = limits.listed,
                                                     .max_viewers = limits.max_viewers,
                                                     .egress_mbps = limits.egress_mbps,
                                                     .unix_time = [this] { return wall_clock_ahead; },
                                                     .ledger = limits.ledger,
                                                     .booked_seats = limits.booked_seats,
                                                     .booked_in_fleet = limits.booked_in_fleet,
                                                     .most_seats = limits.most_seats}));
  return number;
}

void MiniFleet::restart_relay(std::size_t number) {
  RelayConfig config = relays_.at(number - 1)->first_config;
  config.seed += static_cast<std::uint64_t>(now_.time_since_epoch().count());
  relays_[number - 1] = std::make_unique<RelayNode>(*this, config);
}

void MiniFleet::add_encoder_on_new_host(const ScreenModel& screen, const EncoderConfig& config) {
  encoders_.push_back(std::make_unique<EncoderNode>(*this, screen, config, encoders_.size()));
}

void MiniFleet::restart_encoder(const ScreenModel& screen, std::size_t index, EncoderConfig config) {
  config.seed = static_cast<std::uint64_t>(now_.time_since_epoch().count()) + index;
  encoders_.at(index) = std::make_unique<EncoderNode>(*this, screen, config, index);
}

void MiniFleet::set_decode_time(std::size_t viewer, Duration each) {
  viewers_[viewer]->decode_time = each;
}

std::size_t MiniFleet::add_viewer(std::size_t relay, bool is_home_busy) {
  const std::size_t number = viewers_.size();
  viewers_.push_back(std::make_unique<ViewerNode>(*this, ViewerConfig{.id = ViewerId{number},
                                                                      .seed = number,
                                                                      .contacts = {contact_of(relay)},
                                                                      .is_home_busy = is_home_busy}));
  return number;
}

void MiniFleet::reload_viewer(std::size_t number, std::size_t relay) {
  const SeatPass pass = viewer(number).pass();
  viewers_.at(number) = std::make_unique<ViewerNode>(
      *this, ViewerConfig{.id = ViewerId{number + kNextLife}, .pass = pass, .contacts = {contact_of(relay)}});
}

void MiniFleet::run(Duration span) {
  const Instant end = now_ + span;
  while (now_ < end) {
    while (!agenda_.empty() && agenda_.begin()->first <= now_) agenda_.extract(agenda_.begin()).mapped()();
    const Instant deadline = poll_due();
    invariant(deadline > now_, "poll() does all that is due");
    now_ = std::min({end, deadline, agenda_.empty() ? kNever : agenda_.begin()->first});
  }
}

Instant MiniFleet::poll_due() {
  Instant deadline = kNever;
  for (const auto& node : encoders_) {
    if (node->due <= now_ && now_ >= node->wakes_at)
      node->due = node->core.poll(now_ - node->slept) + node->slept;
    deadline = std::min(deadline, std::max(node->due, node->wakes_at));
  }
  const auto poll = [&](const auto& node) {
    if (node->due <= now_) node->due = node->core.poll(now_);
    deadline = std::min(deadline, node->due);
  };
  std::ranges::for_each(relays_, poll);
  std::ranges::for_each(viewers_, poll);
  return deadline;
}

void MiniFleet::post(Packet packet, ByteView head, ByteView body) {
  invariant(head.size() + body.size() <= kMaxMessageBytes, "a message fits a datagram");
  packet.bytes.assign(head.begin(), head.end());
  packet.bytes.insert(packet.bytes.end(), body.begin(), body.end());
  if (packet.hop == Hop::kToViewer) viewers_.at(packet.viewer)->bytes_sent_to += packet.bytes.size();
  if (tamper(packet)) send(std::move(packet));
}

void MiniFleet::send(Packet packet, Duration delay) {
  agenda_.emplace(now_ + delay, [this, sent = std::move(packet)] { deliver(sent); });
}

void MiniFleet::deliver(const Packet& packet) {
  if (packet.hop == Hop::kToEncoder) {
    const std::size_t index = packet.to / kSecondEncoder;
    if (index >= encoders_.size() || now_ < encoders_[index]->wakes_at) return;
    encoder(index).on_server_message(now_ - encoders_[index]->slept, address_of(packet.from), packet.bytes);
  } else if (packet.hop == Hop::kToViewer) {
    viewer(packet.viewer).on_message(now_, packet.connection, packet.bytes);
  } else if (packet.hop == Hop::kViewerToRelay) {
    const auto route = routes_.find(relays_name_for(packet.viewer, packet.connection));
    if (route != routes_.end()) relay(route->second).on_viewer_message(now_, route->first, packet.bytes);
  } else if (packet.to <= relays_.size()) {
    relay(packet.to).on_server_message(now_, address_of(packet.from), packet.bytes);
  }
}

void MiniFleet::open(std::size_t viewer, ConnectionId connection, std::size_t relay, Carrier carrier) {
  agenda_.emplace(now_ + kOneWay, [=, this] {
    routes_[relays_name_for(viewer, connection)] = relay;
    this->relay(relay).on_viewer_opened(now_, relays_name_for(viewer, connection), carrier);
  });
  agenda_.emplace(now_ + 2 * kOneWay, [=, this] { this->viewer(viewer).on_opened(now_, connection); });
}

void MiniFleet::close(std::size_t viewer, ConnectionId connection) {
  agenda_.emplace(now_ + kOneWay, [=, this] {
    const auto route = routes_.extract(relays_name_for(viewer, connection));
    if (!route) return;
    relay(route.mapped()).on_viewer_closed(now_, route.key());
    this->viewer(viewer).on_closed(now_, connection);
  });
}

void MiniFleet::resize_screen() {
  for (const auto& node : encoders_) node->source.resize();
}

void MiniFleet::spoil_next_frames(int count) {
  encoders_.front()->source.spoil(count);
}

void MiniFleet::slow_join_keys(Duration each, std::size_t index) {
  encoders_.at(index)->source.slow_down_join_keys(each);
}

void MiniFleet::slow_encoder(std::size_t index, Duration each) {
  encoders_.at(index)->source.slow_down(each);
}

void MiniFleet::show_still_image(std::size_t index, bool is_still) {
  encoders_.at(index)->source.hold_still(is_still);
}

void MiniFleet::fill_host(std::size_t index, bool is_full) {
  encoders_.at(index)->source.fill_host(is_full);
}

bool MiniFleet::rests(std::size_t index) const {
  return encoders_.at(index)->source.rests();
}

void MiniFleet::end_source(std::size_t index, bool has_ended) {
  encoders_.at(index)->source.end(has_ended);
}

void MiniFleet::join_call(std::size_t index, bool is_captured) {
  encoders_.at(index)->source.join_call(is_captured ? now_ : kNever);
}

void MiniFleet::date_sources(const std::function<Made(Instant)>& made) {
  for (const auto& encoder : encoders_) encoder->source.date(made);
}

void MiniFleet::delay_sender(std::size_t index, Duration lag) {
  encoders_.at(index)->source.delay_sender(lag);
}

void MiniFleet::pause_encoder(Duration span, std::size_t index) {
  encoders_.at(index)->wakes_at = now_ + span;
}

void MiniFleet::suspend_encoder(Duration span, std::size_t index) {
  EncoderNode& node = *encoders_.at(index);
  node.slept += now_ + span - std::max(now_, node.wakes_at);
  node.wakes_at = now_ + span;
}

Encoder& MiniFleet::encoder(std::size_t index) {
  return core_of(*encoders_.at(index));
}

Relay& MiniFleet::relay(std::size_t number) {
  return core_of(*relays_.at(number - 1));
}

Viewer& MiniFleet::viewer(std::size_t number) {
  return core_of(*viewers_.at(number));
}

std::uint64_t MiniFleet::bytes_sent_to(std::size_t viewer) const {
  return viewers_.at(viewer)->bytes_sent_to;
}

void MiniFleet::record(const Event& event) {
  if (event.kind == EventKind::kMade) pictures_.emplace(event.frame, event.checksum);
  if (event.kind != EventKind::kHeard) events_.push_back({now_, event});
}

std::vector<MiniFleet::Stamped> MiniFleet::events(EventKind kind, Instant since) const {
  std::vector<Stamped> found;
  std::copy_if(events_.begin(), events_.end(), std::back_inserter(found),
               [&](const Stamped& each) { return each.event.kind == kind && each.at >= since; });
  return found;
}

ScreenModel steady_screen(std::uint32_t change_bytes) {
  return {.key_bytes = 10 * change_bytes,
          .floor_bytes = 50,
          .phases = {{.change_bytes = static_cast<double>(change_bytes), .carry = 0.3}}};
}

}  // namespace holdfast
