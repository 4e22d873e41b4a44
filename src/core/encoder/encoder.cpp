#include "core/encoder/encoder.h"

#include <utility>

#include "core/encoder/leadership/inputs.h"
#include "core/encoder/leadership/rivalry.h"
#include "core/encoder/production/producer.h"
#include "core/encoder/production/sound_feed.h"
#include "core/fleet/recent_audience.h"
#include "core/fleet/succession.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

// A standby leaves its captures untaken for this long, so that it can code those that the leader never sent.
constexpr Duration kCapturesKept = 400ms;
// The encoder whose place this one takes may make a key until a relay has come here, and has told it so.
constexpr Duration kRetirementTakes = 500ms;

}  // namespace

class Encoder::Core {
 public:
  Core(Instant now, EncoderConfig config, Source& source, ServerPort& port, Recorder& recorder)
      : config_(std::move(config)),
        source_(source),
        port_(port),
        recorder_(recorder),
        random_(config_.seed),
        directory_(random_.fork(1)),
        children_(now, kRoot, config_.stream, random_.fork(2), cache_, directory_, port, recorder),
        fence_(now, random_.fork(3).next() | 1U, config_, children_, port),
        inputs_(config_, source, cache_, children_, fence_),
        replica_(source, cache_, recorder) {
    if (config_.peer) children_.set_voters(config_.voters);
    acknowledge_wait(now);
  }

  void on_server_message(Instant now, const Address& from, ByteView message) {
    const std::optional<Envelope> envelope = Envelope::open(message);
    if (!envelope || takes_part_in_move(now, from, *envelope) ||
        (standby_ && standby_->on_message(now, from, *envelope)))
      return;
    fence_.on_message(now, from, envelope->message);
    if (children_.on_message(now, from, *envelope)) {
      ++counts_.reports;
      if (producer_) producer_->on_report();
    }
  }

  void set_peer(const Address& peer) { config_.peer = peer; }
  bool declare_peer_dead(Instant now) { return fence_.declare_peer_dead(now); }
  [[nodiscard]] std::vector<Address> children() const { return children_.relay_addresses(); }

  void withhold_source(bool is_withheld) { inputs_.set_left_over(is_withheld); }

  std::unique_ptr<Core> successor(Instant now, std::uint64_t seed) {
    if ((producer_ && !producer_->wind_down(now)) || source_.following(now) == Following::kBusy)
      return nullptr;
    if (!standby_) producer_->record_term(EventKind::kSteppedDown);
    config_.seed = seed;
    auto next = std::make_unique<Core>(now, config_, source_, port_, recorder_);
    next->counts_ = counts_;
    next->fence_.inherit_declaration(fence_);
    return next;
  }

  Instant poll(Instant now) {
    fence_.limiter().on_clock_read(now, !standby_ && producer_->is_key_on_its_way());
    const bool stands_aside = succession_.must_stand_aside(now, !children_.list().empty());
    if (succession_.take_doubt() || stands_aside)
      fence_.limiter().on_others_wait(now, kRetirementTakes + kKeySpacing);
    inputs_.poll(now, run());
    if (stands_aside ||
        (!standby_ && !producer_->is_elected(now) && is_needless(now, children_, run(), inputs_.own()))) {
      if (!standby_) producer_->record_term(EventKind::kSteppedDown);
      acknowledge_wait(now);
    }
    if (standby_) poll_standby(now);
    fence_.poll(now, run(), inputs_.own(), inputs_.has_more(), inputs_.copy_mark(now, !standby_));
    if (!standby_) {
      inputs_.is_withheld() ? sound_.acknowledge_wait(now) : sound_.lead(now, producer_->source_time(now));
      producer_->poll(now);
      replica_.poll(now);
    }
    if (now >= children_.deadline()) {
      const wire::StreamStatus news = stream_status(now);
      const bool has_leader = standby_ && standby_->hears_of_leader();
      children_.set_welcome({.leader = has_leader ? config_.peer : std::nullopt,
                             .bridge = pick_bridge(now, children_, news, random_),
                             .own_run = news.run});
      children_.poll(now, news, {.cut_off = standby_.has_value(), .lag_limit = kRootLagLimit});
    }
    // A standby looks at its source often enough anyway.
    const Instant source_due = standby_ && source_.deadline() <= now ? now + 2ms : source_.deadline();
    return std::min({children_.deadline(), source_due, fence_.deadline(),
                     standby_ ? standby_->deadline() : producer_->deadline()});
  }

  [[nodiscard]] EncoderStatus status(Instant now) const {
    EncoderStatus status = counts_;
    status.leads = !standby_;
    status.lacks_relays = standby_ && !standby_->hears_enough_to_be_elected();
    status.lacks_voters = standby_ && !fence_.hears_most_voters(now);
    status.ready =
        standby_ && standby_->was_ready_lately(now) && !status.lacks_relays && !status.lacks_voters;
    status.keys_blocked = fence_.is_blocked(now);
    status.voters_differ = fence_.do_voters_differ();
    status.speaks_for_fleet = !standby_ && !fence_.lacks_quorum(now) && !inputs_.may_be_outdone();
    status.peer_declared_dead = fence_.is_peer_declared_dead();
    if (succession_.is_retired()) status.successor = succession_.answer().move.to;
    status.term = standby_ ? term_of(cache_.newest()) : producer_->term();
    status.epoch = cache_.epoch();
    status.source = inputs_.state();
    status.fleet = children_.load(now);
    const SourceTime source_now = standby_ ? cache_.newest_captured() : producer_->source_time(now);
    if (!standby_) status.common_age = producer_->common_age(now);
    const Tally tally = children_.tally(now, source_now, {}, kRootLagLimit);
    for (const auto& child : children_.list()) {
      if (!child->report()) continue;
      status.children.push_back(
          {.relay = child->attach().relay,
           .site = child->attach().site,
           .contact = child->offer().relay == child->attach().relay ? child->offer().contact : "",
           .load = child->report()->load,
           .counted = std::find(tally.cited.begin(), tally.cited.end(), child.get()) != tally.cited.end(),
           .round_trip = child->path().round_trip(),
           .loss = child->path().loss()});
    }
    return status;
  }

 private:
  [[nodiscard]] Run run() const { return standby_ ? Run{} : Run{cache_.epoch(), producer_->term()}; }

  // False if the message is for the rest of it. Once it is retired none is, so it neither serves nor votes.
  bool takes_part_in_move(Instant now, const Address& from, const Envelope& envelope) {
    const bool is_news = wire::dispatch<wire::MoveNews>(envelope.message, [&](const wire::MoveNews& news) {
      const std::uint64_t relays =
          std::max<std::uint64_t>(children_.load(now).relays, children_.list().size());
      if (news.stream != config_.stream) return;
      if (const auto answer = succession_.hear(now, from, news, relays))
        send_message(port_, from, {}, *answer);
    });
    if (!succession_.is_retired()) return is_news;
    for (const Address& relay : children_.relay_addresses())
      send_message(port_, relay, {}, succession_.answer());
    children_.hand_over_all();
    const auto send_on = [&] { send_message(port_, from, {}, succession_.answer()); };
    wire::dispatch<wire::Receipt>(envelope.message, [&](const auto& /*receipt*/) { send_on(); });
    wire::dispatch<wire::Attach>(envelope.message, [&](const wire::Attach& attach) {
      if (attach.stream == config_.stream) send_on();
    });
    return true;
  }

  void acknowledge_wait(Instant now) {
    standby_.emplace(now, config_, Random(random_.next()), children_, cache_, replica_, port_);
    children_.set_feeding(now, false);
  }

  void poll_standby(Instant now) {
    if (producer_ && producer_->wind_down(now)) producer_.reset();
    while (!producer_ && source_.take_capture(now - kCapturesKept)) continue;
    sound_.acknowledge_wait(now);
    replica_.poll(now);
    if (std::optional<RecordingPlace> place = standby_->take_leaders_place()) {
      place->copy = inputs_.leaders_copy_mark(now);
      source_.keep_step(now, *place);
    }
    const std::optional<Inheritance> inheritance = standby_->poll(now, inputs_, !producer_);
    if (inheritance) lead(now, *inheritance);
  }

  void lead(Instant now, Inheritance inheritance) {
    inheritance.term = succession_.own_term(now, inheritance.term);
    standby_.reset();
    if (!inheritance.source_now) cache_ = FrameCache(Epoch{random_.next() | 1U});

    const Instant origin = now - inheritance.source_now.value_or(Producer::kFirstSourceTime);
    producer_.emplace(
        Producer::Parts{source_, cache_, children_, fence_, inputs_, replica_, recorder_, counts_}, config_,
        inheritance, origin);
    recent_audience_.update(now, {.members = inheritance.recent_audience});
    producer_->record_term(EventKind::kLed);
    children_.set_welcome({.own_run = run()});
    children_.set_feeding(now, true);
  }

  [[nodiscard]] wire::StreamStatus stream_status(Instant now) {
    const Load fleet = children_.load(now);
    wire::StreamStatus stream_status{.max_kbps = static_cast<std::uint32_t>(config_.max_mbps * 1000),
                                     .fleet = fleet,
                                     .recent_audience = recent_audience_.update(now, fleet)};
    if (standby_) return stream_status;
    stream_status.run = run();
    stream_status.standing = audience_of(now, children_, run());
    stream_status.standing.input = inputs_.standing(now);
    stream_status.standing.is_elected = producer_->is_elected(now);
    stream_status.beat = stream_status.source_now = producer_->source_time(now);
    stream_status.lacks_quorum = fence_.lacks_quorum(now);
    stream_status.keys_blocked = fence_.is_blocked(now);
    stream_status.may_be_outdone = inputs_.may_be_outdone();
    const SourceState source = inputs_.state();
    stream_status.source =
        source == SourceState::kLive && cache_.newest() == FrameId{} ? SourceState::kNotStarted : source;
    stream_status.live_since = producer_->live_since(now);
    const RecordingPlace place = source_.place(now);
    stream_status.recording = place.recording;
    stream_status.played = place.played;
    stream_status.next_key_at = producer_->next_key_at(now);
    stream_status.playout = config_.playout;
    stream_status.newest_key = cache_.newest_key_id();
    stream_status.common = producer_->common();
    stream_status.common_age = producer_->common_age(now);
    stream_status.newest_spine = cache_.newest_spine();
    stream_status.owed = producer_->owed();
    stream_status.spine_period = producer_->spine_period();
    return stream_status;
  }

  EncoderConfig config_;
  Source& source_;
  ServerPort& port_;
  Recorder& recorder_;
  Random random_;
  FrameCache cache_;
  Directory directory_;
  Children children_;
  Succession succession_{config_.index};
  KeyFence fence_;
  Inputs inputs_;
  Replica replica_;
  SoundFeed sound_{source_, cache_, children_, recorder_};
  RecentAudience recent_audience_;
  EncoderStatus counts_;
  std::optional<Standby> standby_;    // unless it leads
  std::optional<Producer> producer_;  // while it leads, and then until the source is idle
};

Encoder::Encoder(Instant now, const EncoderConfig& config, Source& source, ServerPort& port,
                 Recorder& recorder)
    : core_(std::make_unique<Core>(now, config, source, port, recorder)) {}

Encoder::~Encoder() = default;

void Encoder::on_server_message(Instant now, const Address& from, ByteView message) {
  core_->on_server_message(now, from, message);
}

void Encoder::set_peer(const Address& peer) {
  core_->set_peer(peer);
}

bool Encoder::declare_peer_dead(Instant now) {
  return core_->declare_peer_dead(now);
}

void Encoder::withhold_source(bool is_withheld) {
  core_->withhold_source(is_withheld);
}

bool Encoder::begin_anew(Instant now, std::uint64_t seed) {
  std::unique_ptr<Core> next = core_->successor(now, seed);
  if (!next) return false;
  core_ = std::move(next);
  return true;
}

Instant Encoder::poll(Instant now) {
  return core_->poll(now);
}

EncoderStatus Encoder::status(Instant now) const {
  return core_->status(now);
}

std::vector<Address> Encoder::children() const {
  return core_->children();
}

}  // namespace holdfast::inline core
