#include "core/encoder/encoder.h"

#include <utility>

#include "core/encoder/leadership/inputs.h"
#include "core/encoder/leadership/rivalry.h"
#include "core/encoder/leadership/standby.h"
#include "core/encoder/leadership/tenure.h"
#include "core/encoder/production/producer.h"
#include "core/encoder/production/sound_feed.h"
#include "core/fleet/recent_audience.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

// A standby leaves its captures untaken for this long, so that it can code those that the leader never sent.
constexpr Duration kCapturesKept = 400ms;

}  // namespace

class Encoder::Core {
 public:
  Core(Instant now, EncoderConfig config, Source& source, ServerPort& port, Recorder& recorder)
      : config_(std::move(config)),
        source_(source),
        port_(port),
        recorder_(recorder),
        random_(config_.seed),
        children_(now, kRoot, config_.stream, random_.fork(2), cache_, map_, port, recorder),
        life_(random_.fork(3).next() | 1U),
        tenure_(now, life_, config_, children_, port),
        peer_(now, life_, config_, port),
        fence_(now, life_, config_, children_, peer_, port),
        inputs_(config_, source, cache_, roster_, peer_, fence_),
        replica_(source, cache_, recorder) {
    stand_by(now);
  }

  void on_server_message(Instant now, const Address& from, ByteView message) {
    const std::optional<Envelope> envelope = Envelope::open(message);
    if (!envelope || takes_slot_news(now, from, *envelope) ||
        (standby_ && standby_->on_message(now, from, *envelope)))
      return;
    if (tenure_.holds(now)) {
      wire::dispatch<wire::PeerHello>(envelope->message,
                                      [&](const auto& hello) { peer_.on_hello(now, hello); });
      fence_.on_message(now, from, envelope->message);
      wire::dispatch<RecordSwitch>(envelope->message, [&](const auto& told) { takes_.follow(now, told); });
    }
    if (children_.on_message(now, from, *envelope)) {
      ++counts_.reports;
      if (producer_) producer_->on_report();
    }
  }

  void set_peer(const Address& named) { peer_.on_name_changed(named); }
  void set_replaced(const Address& host) { config_.replaces = host; }
  void set_namesake(const Address& host) { config_.namesake = host; }
  void set_witnesses(std::vector<Address> relays) { config_.witnesses = std::move(relays); }
  [[nodiscard]] std::optional<Address> peer() const { return config_.peer; }
  bool declare_peer_dead(Instant now) { return fence_.declare_peer_dead(now); }
  [[nodiscard]] std::vector<Address> children() const { return children_.relay_addresses(); }

  void withhold(Withholding withholding) { inputs_.withhold(withholding); }

  void set_voters(const wire::VoterRound& planned) { fence_.follow(planned); }
  void set_record_switch(Instant now, const RecordSwitch& told) { takes_.follow(now, told); }

  std::unique_ptr<Core> successor(Instant now, std::uint64_t seed) {
    if ((producer_ && !producer_->wind_down(now)) || source_.following(now) == Following::kBusy)
      return nullptr;
    if (!standby_) producer_->record_term(EventKind::kSteppedDown);
    config_.seed = seed;
    config_.peer_may_have_lecture = false;
    auto next = std::make_unique<Core>(now, config_, source_, port_, recorder_);
    next->counts_ = counts_;
    next->takes_ = takes_;
    next->fence_.inherit(fence_);
    return next;
  }

  Instant poll(Instant now) {
    fence_.limiter().on_clock_read(now, !standby_ && producer_->is_key_on_its_way());
    note_pause(now);
    roster_.call(now, run(), peer_.heard_at());
    inputs_.poll(now);
    poll_tenure(now);
    if (!standby_ &&
        (!tenure_.holds(now) || (!producer_->is_elected(now) &&
                                 is_needless(now, children_, run(), inputs_.merit_if_leading(now))))) {
      producer_->record_term(EventKind::kSteppedDown);
      stand_by(now);
    }
    if (standby_) poll_standby(now);
    may_rest(now) ? source_.rest(std::max(standby_->shown_until(), now - kCapturesKept)) : source_.wake();
    fence_.set_run(now, run());
    if (now >= next_hello_at_) say_hello(now);
    peer_.poll(now, [&] { return children_.relay_addresses(); });
    if (!standby_) {
      inputs_.is_withheld() ? sound_.stand_by(now) : sound_.lead(now, producer_->source_time(now));
      producer_->poll(now);
      replica_.poll(now);
    }
    if (now >= children_.deadline()) {
      const wire::StreamStatus news = stream_status(now);
      children_.set_welcome({.leader = other_leader(now),
                             .bridge = pick_bridge(now, children_, news, random_),
                             .own_run = news.run});
      children_.poll(now, news, {.cut_off = standby_.has_value(), .lag_limit = kRootLagLimit});
    }
    // A standby looks at its source often enough anyway.
    const Instant source_due = standby_ && source_.deadline() <= now ? now + 2ms : source_.deadline();
    return std::min({children_.deadline(), source_due, next_hello_at_, tenure_.deadline(), peer_.deadline(),
                     standby_ ? standby_->deadline() : producer_->deadline()});
  }

  [[nodiscard]] EncoderStatus status(Instant now) const {
    EncoderStatus status = counts_;
    status.leads = !standby_ && !may_be_deposed(now);
    status.lacks_relays = standby_ && !standby_->hears_enough_to_be_elected();
    status.lacks_voters = standby_ && !fence_.hears_most_voters(now);
    status.ready =
        standby_ && standby_->was_ready_lately(now) && !status.lacks_relays && !status.lacks_voters;
    status.rate = rate_of(config_, source_.format());
    status.keys_blocked = fence_.is_blocked(now);
    status.voters_differ = fence_.do_voters_differ();
    status.speaks_for_fleet = !standby_ && !fence_.lacks_quorum(now) && !inputs_.may_be_outdone() &&
                              !inputs_.may_have_missed_lecture();
    status.peer_may_have_lecture = inputs_.may_peer_have_lecture(now);
    status.peer_declared_dead = fence_.is_peer_declared_dead();
    status.successor = tenure_.replacement(now);
    status.is_twin = tenure_.is_twin(now);
    status.awaits_slot = !tenure_.holds(now) && !status.successor;
    status.term = standby_ ? term_of(cache_.newest()) : producer_->term();
    status.epoch = cache_.epoch();
    status.source = inputs_.state();
    status.fleet = children_.load(now);
    const SourceTime source_now = standby_ ? cache_.newest_captured() : producer_->source_time(now);
    if (!standby_) status.common_age = producer_->common_age(now);
    const Tally tally = children_.tally(now, source_now, {}, kRootLagLimit);
    for (const auto& child : children_.list()) {
      if (!child->report()) continue;
      const FleetMap::Known* known = map_.find(child->attach().relay);
      status.children.push_back(
          {.relay = child->attach().relay,
           .site = child->attach().site,
           .contact = known == nullptr ? "" : known->card.contact,
           .load = child->report()->load,
           .counted = std::find(tally.cited.begin(), tally.cited.end(), child.get()) != tally.cited.end(),
           .round_trip = child->path().round_trip(),
           .loss = child->path().loss()});
    }
    return status;
  }

 private:
  [[nodiscard]] Run run() const {
    return standby_ ? Run{} : Run{cache_.epoch(), producer_->term(), config_.generation};
  }

  // False if the message is for the rest of it. Once it is replaced none is, so it neither serves nor votes.
  bool takes_slot_news(Instant now, const Address& from, const Envelope& envelope) {
    const bool is_news = wire::dispatch<wire::SlotNews>(envelope.message, [&](const wire::SlotNews& news) {
      if (news.stream != config_.stream) return;
      news.slot == config_.index ? tenure_.hear(now, from, news) : peer_.hear(now, from, news);
    });
    const std::optional<Address> replacement = tenure_.replacement(now);
    if (!replacement) return is_news;
    for (const Address& relay : children_.relay_addresses())
      send_message(port_, relay, {}, tenure_.news(now));
    children_.hand_over_all();
    wire::dispatch<wire::Attach>(envelope.message, [&](const wire::Attach& attach) {
      if (attach.stream != config_.stream) return;
      send_message(port_, from, {}, tenure_.news(now));
      if (attach.role == wire::ChildRole::kCounted)
        send_message(port_, from, {}, wire::Referral{.nonce = attach.nonce, .to = *replacement});
    });
    return true;
  }

  void poll_tenure(Instant now) {
    const bool is_contested =
        tenure_.poll(now, {.input = inputs_.own(),
                           .hears_most_relays = standby_ && standby_->has_enough_witnesses(),
                           .has_picture = standby_ && standby_->has_picture() && !inputs_.is_settling(now)});
    // The other host may make a key until it has heard of this one. Voters, where they are needed, see to
    // that.
    if (is_contested && !config_.is_replaceable)
      fence_.limiter().on_others_wait(now, kCutOffAfter + kKeySpacing);
  }

  void say_hello(Instant now) {
    next_hello_at_ = now + kHelloInterval;
    if (!tenure_.holds(now)) return;
    peer_.say_hello(now, run(), inputs_.own(), standby_ && standby_->was_ready_lately(now),
                    source_.format().codec);
    if (const auto told = takes_.word(now); told && config_.peer)
      send_message(port_, *config_.peer, {}, *told);
    fence_.review(now);
  }

  [[nodiscard]] bool has_stood_still(Instant now) const {
    return next_hello_at_ != kLongAgo && now - next_hello_at_ > kCutOffAfter;
  }

  void note_pause(Instant now) {
    if (has_stood_still(now)) woken_at_ = now;
    const auto still_follows = [&](const auto& child) {
      return child->is_heard(now) && child->echoed_at() >= woken_at_ && child->progress()->run == run();
    };
    const bool is_peer_standby =
        peer_.heard_at() >= woken_at_ && peer_.word(now) != nullptr && peer_.word(now)->run == Run{};
    if (standby_ || is_peer_standby || std::ranges::any_of(children_.list(), still_follows))
      woken_at_ = kLongAgo;
  }

  // The other encoder may have taken over while this process stood still.
  [[nodiscard]] bool may_be_deposed(Instant now) const {
    return config_.peer && (woken_at_ != kLongAgo || has_stood_still(now));
  }

  [[nodiscard]] std::optional<Address> other_leader(Instant now) const {
    if (!tenure_.holds(now)) return config_.replaces;
    return standby_ && standby_->hears_of_leader() ? config_.peer : std::nullopt;
  }

  void stand_by(Instant now) {
    standby_.emplace(now, config_, Random(random_.next()), roster_, cache_, replica_, source_, port_);
    children_.set_feeding(now, false);
  }

  [[nodiscard]] Succession succession(Instant now) const {
    if (peer_.is_just_succeeded(now)) return Succession::kRivals;
    return tenure_.has_just_taken_slot(now) ? Succession::kOwn : Succession::kNeither;
  }

  // One that is to take a slot over, or whose rival's slot has just changed hands, may lead at any moment.
  [[nodiscard]] bool may_rest(Instant now) const {
    return standby_ && !standby_->is_called_for() && tenure_.holds(now) &&
           succession(now) == Succession::kNeither;
  }

  void poll_standby(Instant now) {
    if (producer_ && producer_->wind_down(now)) producer_.reset();
    while (!producer_ && source_.take_capture(now - kCapturesKept)) continue;
    sound_.stand_by(now);
    replica_.poll(now);
    const std::optional<Inheritance> inheritance =
        standby_->poll(now, inputs_, tenure_.holds(now), !producer_, succession(now));
    if (inheritance) lead(now, *inheritance);
  }

  void lead(Instant now, const Inheritance& inheritance) {
    // The other encoder may be about to lead too.
    next_hello_at_ = now;
    standby_.reset();
    if (!inheritance.source_now) cache_ = FrameCache(Epoch{random_.next() | 1U});

    const Instant origin = now - inheritance.source_now.value_or(kFirstSourceTime);
    producer_.emplace(Producer::Parts{source_, cache_, children_, fence_, peer_, inputs_, replica_, recorder_,
                                      counts_, takes_},
                      config_, inheritance, origin);
    sound_.begin_after(inheritance.shown);
    recent_audience_.update(now, {.members = inheritance.recent_audience});
    producer_->record_term(EventKind::kLed);
    children_.set_welcome({.own_run = run()});
    children_.set_feeding(now, true);
  }

  [[nodiscard]] wire::StreamStatus stream_status(Instant now) {
    const Load fleet = children_.load(now);
    wire::StreamStatus stream_status{
        .max_kbps = static_cast<std::uint32_t>(config_.max_mbps * 1000),
        .guaranteed_kbps = to_kbps(rate_of(config_, source_.format()).guaranteed_mbps),
        .fleet = fleet,
        .recent_audience = recent_audience_.update(now, fleet)};
    if (standby_) return stream_status;
    stream_status.run = run();
    stream_status.standing = audience_of(now, children_, run());
    stream_status.standing.merit = inputs_.merit(now);
    stream_status.standing.is_elected = producer_->is_elected(now);
    stream_status.beat = stream_status.source_now = producer_->source_time(now);
    stream_status.lacks_quorum = fence_.lacks_quorum(now);
    stream_status.keys_blocked = fence_.is_blocked(now);
    stream_status.has_just_merged = producer_->has_just_merged(now);
    stream_status.may_be_outdone = inputs_.may_be_outdone();
    stream_status.source = inputs_.state();
    // A copy that is cut between two frames looks whole.
    if (stream_status.source == SourceState::kEnded && inputs_.is_peer_moving(now))
      stream_status.source = SourceState::kDisconnected;
    if (stream_status.source == SourceState::kLive) {
      if (inputs_.is_withheld()) stream_status.source = SourceState::kDisconnected;
      if (cache_.newest() == FrameId{}) stream_status.source = SourceState::kNotStarted;
    }
    stream_status.paused = source_.is_paused();
    stream_status.live_since = producer_->live_since(now);
    stream_status.played = source_.played(now);
    if (stream_status.played != Duration{}) stream_status.input_mark = config_.input_mark;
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
  FleetMap map_;
  Children children_;
  Roster roster_{children_};
  std::uint64_t life_;
  Tenure tenure_;
  Peer peer_;
  KeyFence fence_;
  Inputs inputs_;
  Replica replica_;
  TakeSealer takes_;
  SoundFeed sound_{source_, cache_, children_, recorder_, takes_};
  RecentAudience recent_audience_;
  EncoderStatus counts_;
  Instant next_hello_at_ = kLongAgo;
  Instant woken_at_ = kLongAgo;       // from a pause, unless it has since learned that it still leads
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

void Encoder::set_peer(const Address& named) {
  core_->set_peer(named);
}

void Encoder::set_replaced(const Address& host) {
  core_->set_replaced(host);
}

void Encoder::set_namesake(const Address& host) {
  core_->set_namesake(host);
}

void Encoder::set_witnesses(std::vector<Address> relays) {
  core_->set_witnesses(std::move(relays));
}

void Encoder::set_voters(const wire::VoterRound& planned) {
  core_->set_voters(planned);
}

void Encoder::set_record_switch(Instant now, const RecordSwitch& told) {
  core_->set_record_switch(now, told);
}

std::optional<Address> Encoder::peer() const {
  return core_->peer();
}

bool Encoder::declare_peer_dead(Instant now) {
  return core_->declare_peer_dead(now);
}

void Encoder::withhold(Withholding withholding) {
  core_->withhold(withholding);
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
