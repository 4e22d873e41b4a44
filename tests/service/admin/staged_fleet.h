#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "core/fleet/envelope.h"
#include "service/admin/diagnosis.h"
#include "service/admin/metrics.h"
#include "service/admin/status_json.h"

namespace holdfast {

// Relays whose state the test sets, and whose real heartbeats reach a real watch->
class DiagnosisTest : public testing::Test {
 protected:
  // A relay's port is its place in `relays`.
  static constexpr std::uint16_t kEncoder = 7400;
  static constexpr std::uint16_t kPeer = 7401;

  struct StagedRelay {
    RelayStatus status{.attached = true,
                       .capacity = {100},
                       .own = {.free_seats = 50},
                       .census = {.viewers = 50, .members = 50}};
    std::unique_ptr<HeartbeatSender> sender;
    bool runs = true;
    bool reaches_encoder = true;
    int sent_upward = 0;  // for other relays, or through them
    PathQueues queues;
    Duration packet_time{};  // how long a full datagram takes on the way from the peer to it alone
    Instant link_free_at;
  };

  // Four relays of 50 viewers on two sites, healthy for 20 s.
  DiagnosisTest() { start_fleet(4); }

  void start_fleet(std::uint32_t count) {
    relays = std::vector<StagedRelay>(count);
    listed.clear();
    for (std::uint32_t id = 0; id < count; ++id) {
      listed.push_back({.id = id});
      relays[id].status.fleet.relays = count;
      start_relay(id);
    }
    start_encoder();
    pass(20s);
  }

  void start_relay(std::uint32_t place, std::optional<std::uint32_t> id = {},
                   std::string_view stream = "lecture") {
    relays[place].runs = true;
    ServerPort& port = port_of(static_cast<std::uint16_t>(place));
    const auto send_upward = [this, place, id, &port](const Address& to, ByteView message) {
      bool is_own_heartbeat = false;
      wire::dispatch<wire::RelayHeartbeat>(message, [&](const wire::RelayHeartbeat& heartbeat) {
        is_own_heartbeat = heartbeat.relay == RelayId{id.value_or(place)};
      });
      if (!is_own_heartbeat) ++relays[place].sent_upward;
      send_in_session(port, to, {}, message);
    };
    relays[place].sender = std::make_unique<HeartbeatSender>(
        now, ++lives, stream, RelayId{id.value_or(place)}, place < 2 ? "north" : "south",
        "host" + std::to_string(place) + "#pins", port, send_upward);
  }

  void start_encoder() {
    keeper = std::make_unique<HeartbeatCollector>(now, ++lives, "lecture", has_peer, port_of(kEncoder));
    watch = std::make_unique<FleetWatch>(now, listed);
    status.frames = 0;
  }

  void start_peer() {
    peer = std::make_unique<HeartbeatCollector>(now, ++lives, "lecture", true, port_of(kPeer));
  }

  // Notes in `ever_blamed` what any sample blamed.
  void pass(Duration span) {
    for (const Instant end = now + span; now < end;) {
      for (const Instant turn = now + kRollTick; now < turn;) {
        now += 10ms;
        for (; !to_peer_.empty() && to_peer_.front().first <= now; to_peer_.pop_front())
          to_peer_.front().second();
        if (peer) peer->try_link(now);
        if (encoder_runs) keeper->try_link(now);
      }
      const std::array encoders{Address{.port = kEncoder}, Address{.port = kPeer}};
      for (StagedRelay& relay : relays) {
        if (!relay.runs) continue;
        relay.sender->on_wake(now);
        relay.sender->on_turn(now, relay.status, std::span(encoders).first(peer ? 2 : 1));
      }
      if (peer_status.leads) peer_status.frames += 8;
      if (peer) peer->on_turn(now, peer_status, Address{.port = kEncoder}, peers_sound);
      if (encoder_runs) {
        status.frames += fps / 4;
        keeper->on_wake(now);
        keeper->on_turn(now, status, peer ? std::optional(Address{.port = kPeer}) : std::nullopt, sound);
      }
      if (now - watch->now() < kWatchPeriod) continue;
      watch->observe(now, status, keeper->take_news());
      for (const std::string& line : blamed()) ever_blamed.insert(line);
    }
  }

  void for_all(const std::function<void(RelayStatus&)>& change) {
    for (StagedRelay& relay : relays) change(relay.status);
  }

  void freeze_everyone() {
    for_all([](RelayStatus& relay) { relay.census.frozen = relay.census.viewers; });
  }

  // Viewers tell of a freeze for 10 s.
  void thaw() {
    pass(Census::kLately);
    for_all([](RelayStatus& relay) { relay.census.frozen = 0; });
    pass(10s);
  }

  // Every area that is blamed, as "area level: text".
  [[nodiscard]] std::vector<std::string> blamed() const {
    std::vector<std::string> lines;
    for (const Finding& finding : diagnose(*watch).findings) {
      if (finding.level < Level::kWarning) continue;
      lines.push_back(std::string(finding.area) + (finding.level == Level::kBad ? " bad: " : " warning: ") +
                      finding.text);
    }
    return lines;
  }

  // A card as the page shows it: "level: text".
  [[nodiscard]] std::string card(std::string_view area) const {
    const nlohmann::json all = status_json();
    nlohmann::json found = all["students"];
    for (const nlohmann::json& finding : all["findings"]) {
      if (finding["area"] == area) found = finding;
    }
    return found["level"].get<std::string>() + ": " + found["text"].get<std::string>();
  }

  [[nodiscard]] std::string_view state_of(std::uint32_t id) const {
    return judge_relay(*watch, watch->hosts().relays().at(RelayId{id})).state;
  }
  [[nodiscard]] bool is_well() const { return diagnose(*watch).is_well; }
  static auto only(const std::string& text) { return testing::ElementsAre(testing::HasSubstr(text)); }
  static auto always(const std::string& text) {
    return testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::HasSubstr(text)));
  }

  void replay_heartbeats() {
    for (const Bytes& heartbeat : std::vector(heartbeats))
      keeper->on_datagram(now, {.port = 9999}, heartbeat);
  }
  [[nodiscard]] nlohmann::json status_json(const std::string& peer_host = "second.example.edu") const {
    return nlohmann::json::parse(encoder_status_json("lecture", *watch, {.peer_host = peer_host}, ""));
  }
  [[nodiscard]] std::string metrics() const { return encoder_metrics("lecture", *watch, {}); }

  Instant now;
  std::uint64_t lives = 0;
  std::vector<ListedRelay> listed;
  std::vector<StagedRelay> relays;
  EncoderStatus status{.leads = true, .source = SourceState::kLive};
  SoundReading sound;
  SoundReading peers_sound;
  std::uint64_t fps = 32;
  bool encoder_runs = true;
  bool has_peer = false;
  Duration peers_packet_time{};  // how long its link takes to send a full datagram
  int peers_bucket = 0;          // how many of those a shaper lets through at once
  bool is_peer_policed = false;  // what is over that is dropped
  int peers_queue = 1000;        // how many datagrams can wait for its link
  Duration peers_round_trip{};
  int peers_large_datagrams = 0;
  EncoderStatus peer_status{.leads = false, .ready = true, .source = SourceState::kLive};
  std::unique_ptr<HeartbeatCollector> peer;
  std::unique_ptr<HeartbeatCollector> keeper;
  std::unique_ptr<FleetWatch> watch;
  std::set<std::string> ever_blamed;
  std::vector<Bytes> heartbeats;

 private:
  struct StagedPort final : ServerPort {
    StagedPort(DiagnosisTest& fleet, std::uint16_t port) : fleet(fleet), port(port) {}
    void send_to_server(const Address& to, ByteView head, ByteView /*body*/) override {
      fleet.deliver(port, to.port, head);
    }
    DiagnosisTest& fleet;
    std::uint16_t port;
  };

  ServerPort& port_of(std::uint16_t port) { return ports_.try_emplace(port, *this, port).first->second; }

  void deliver(std::uint16_t from, std::uint16_t to, ByteView datagram) {
    const std::uint16_t place = to == kEncoder ? from : to;
    const PathQueues queues = place < relays.size() ? relays[place].queues : PathQueues{};
    if (to == kEncoder) {
      if (from < relays.size() && !relays[from].reaches_encoder) return;
      heartbeats.emplace_back(datagram.begin(), datagram.end());
      if (encoder_runs) keeper->on_datagram(now + queues.outward, {.port = from}, datagram);
    } else if (to == kPeer) {
      const auto arrive = [this, from, bytes = Bytes(datagram.begin(), datagram.end())] {
        if (peer) peer->on_datagram(now, {.port = from}, bytes);
      };
      if (peers_round_trip == Duration{}) return arrive();
      to_peer_.emplace_back(now + peers_round_trip, arrive);
    } else if (from == kPeer && datagram.size() > 1000) {
      ++peers_large_datagrams;
      if (peers_link_free_at_ > now + (is_peer_policed ? 0 : peers_queue) * peers_packet_time) return;
      Instant& free_at = relays[to].link_free_at;
      free_at = std::max(free_at, cross_peers_link()) + relays[to].packet_time;
      if (relays[to].runs) relays[to].sender->on_datagram(free_at, {.port = from}, datagram);
    } else if (to < relays.size()) {
      relays[to].sender->on_datagram(now + queues.outward + queues.inward, {.port = from}, datagram);
    }
  }

  Instant cross_peers_link() {
    peers_link_free_at_ =
        std::max(peers_link_free_at_, now - peers_bucket * peers_packet_time) + peers_packet_time;
    return std::max(now, peers_link_free_at_);
  }

  Instant peers_link_free_at_;
  std::deque<std::pair<Instant, std::function<void()>>> to_peer_;
  std::map<std::uint16_t, StagedPort> ports_;
};

}  // namespace holdfast
