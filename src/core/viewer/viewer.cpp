#include "core/viewer/viewer.h"

#include "core/base/prefetch.h"
#include "core/repair/assembler.h"
#include "core/viewer/failover/links.h"
#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kLongPause = 120ms;
constexpr Duration kOverslept = 200ms;
constexpr Duration kStalePicture = 1s;
constexpr std::size_t kLargePieceBytes = wire::kMaxPieceBytes - 48;

// Makes a sequence number the seat's own. False if the packet is an earlier seat's.
bool rebase(const Link& link, std::uint64_t& sequence) {
  if (link.state < Link::State::kAsking || sequence <= link.sequence_base) return false;
  sequence -= link.sequence_base;
  return true;
}

// Only a packet newer than all before it shows that the relay lives.
void note_packet(Instant now, Link& link, std::uint64_t sequence, wire::Echo echo) {
  if (sequence <= link.seat.arrivals.newest()) return;
  link.seat.arrivals.on_echo(now, echo);
  link.seat.losses.on_hole(sequence - link.seat.arrivals.newest() - 1);
  if (now - link.heard_at > kLongPause) link.seat.reports.on_end_of_pause(now);
  link.heard_at = now;
}

}  // namespace

class Viewer::Core {
 public:
  Core(Instant now, ViewerConfig config, ViewerHost& host, Recorder& recorder)
      : config_(std::move(config)),
        host_(host),
        recorder_(recorder),
        playout_(config_.id, host, recorder, config_.decode_time),
        links_(config_, playout_, host, recorder),
        expected_at_(now) {}

  void on_opened(Instant now, ConnectionId connection) {
    recorder_.record({.kind = EventKind::kOpened, .viewer = config_.id});
    Link* link = links_.find(connection);
    if (link == nullptr) return;
    if (link->state == Link::State::kDialing) playout_.shift().on_handshake(now - link->since, link->carrier);
    links_.on_opened(now, *link);
  }

  void on_closed(Instant now, ConnectionId connection) {
    if (Link* link = links_.find(connection)) links_.on_closed(now, *link);
  }

  void on_message(Instant now, ConnectionId connection, ByteView message) {
    Link* link = links_.find(connection);
    if (link == nullptr) return;
    received_bytes_ += message.size();
    wire::dispatch<wire::Piece>(message, [&](wire::Piece& piece) {
      if (rebase(*link, piece.sequence)) on_piece(now, *link, piece);
    });
    wire::dispatch<wire::Notice>(message, [&](wire::Notice& notice) {
      if (notice.sequence > link->sequence_base) links_.on_unawaited_notice(*link);
      if (rebase(*link, notice.sequence)) on_notice(now, *link, notice);
    });
    wire::dispatch<wire::WaitAck>(message, [&](const auto& ack) { links_.on_wait_ack(now, *link, ack); });
    wire::dispatch<wire::Sound>(message, [&](const wire::Sound& sound) {
      if (playout_.on_sound(now, sound)) link->seat.reports.request(now);
    });
    wire::dispatch<wire::Refusal>(message, [&](const wire::Refusal& refusal) {
      refusal.reason == RefusalReason::kEnded ? on_ended() : links_.on_refusal(now, *link, refusal);
    });
  }

  Instant poll(Instant now) {
    const Duration overslept = now - std::min(now, expected_at_);
    if (overslept > kOverslept) {
      links_.on_woken(now, expected_at_);
      playout_.on_woken();
      playout_.on_slept(overslept);
    }
    playout_.set_asked_at(links_.asked_at(), links_.refusal().has_value());
    playout_.poll(now);
    if (playout_.withdrawals() != told_withdrawals_) {
      told_withdrawals_ = playout_.withdrawals();
      announce(now);
    }
    links_.poll(now);
    quiet_until_ = links_.deadline();
    for (Link& link : links_.all()) {
      if (link.state != Link::State::kSeated) continue;
      const auto due = [&] {
        return std::max(link.report_due(), links_.next_word_at(link.seat.reports.sent_at()));
      };
      if (due() <= now) send_feedback(now, link);
      quiet_until_ = std::min(quiet_until_, due());
    }
    expected_at_ = std::min(playout_.deadline(now), quiet_until_);
    return expected_at_;
  }

  [[nodiscard]] Instant quiet_until() const { return quiet_until_; }
  void prefetch_parts() {
    playout_.prefetch();
    if (const Link* feeder = links_.feeder()) prefetch_bytes(feeder, sizeof(Link));
  }

  Playout& playout() { return playout_; }
  Links& links() { return links_; }

  [[nodiscard]] ViewerStatus status(Instant now) const {
    const Playout::Counts& counts = playout_.counts();
    ViewerStatus status{.state = state(now),
                        .refusal = links_.refusal().value_or(RefusalReason{}),
                        .retry_in = std::max(links_.retry_at() - now, Duration{}),
                        .delay = counts.delay,
                        .shift = playout_.shift().value(),
                        .frames_verified = counts.verified,
                        .frames_displayed = counts.displayed,
                        .checksum_failures = assembler_.checksum_failures() + counts.broken_chains,
                        .received_bytes = received_bytes_,
                        .keys = counts.keys,
                        .freezes = counts.freezes,
                        .longest_gap = counts.longest_gap};
    if (const Link* link = links_.feeder()) {
      status.seated = true;
      status.has_spare = links_.has_spare();
      status.member = links_.is_member();
      // A leader with no source also has its relays say so, to send viewers where the other encoder may be.
      const wire::Notice& notice = link->seat.notice;
      status.starved = notice.cut_off || (notice.starved && notice.source == SourceState::kLive);
      status.paused = notice.paused;
      if (notice.sign != wire::RecordingSign::kUntold)
        status.is_recorded = notice.sign == wire::RecordingSign::kLit;
      status.relay = link->seat.notice.relay;
      status.contact = link->contact;
      status.connection = link->id;
      status.carrier = link->carrier;
      status.round_trip = link->seat.notice.round_trip;
      status.loss = link->seat.arrivals.loss();
    }
    return status;
  }

 private:
  // It still shows the pictures that it has.
  void on_ended() {
    is_ended_ = true;
    recorder_.record({.kind = EventKind::kToldEnded, .viewer = config_.id});
    links_.leave(false);
  }

  void on_packet(Instant now, Link& link, std::uint64_t sequence, wire::Echo echo) {
    const Instant before = link.seat.arrivals.answered_at();
    note_packet(now, link, sequence, echo);
    const Instant answered_at = link.seat.arrivals.answered_at();
    if (answered_at != before) playout_.shift().on_round_trip(now, now - answered_at);
  }

  void on_notice(Instant now, Link& link, const wire::Notice& notice) {
    const bool is_newest = notice.sequence >= link.seat.notice.sequence;
    on_packet(now, link, notice.sequence, notice.echo);
    if (notice.sequence > link.seat.notice.sequence &&
        notice.source_now + kClockStep < link.seat.notice.source_now)
      playout_.on_clock_step(now, notice.epoch, notice.source_now);
    links_.on_notice(now, link, notice);
    if (link.state != Link::State::kSeated) return;
    link.seat.arrivals.add(now, notice.sequence);
    // No frame is owed, so their absence is no stall.
    if (playout_.is_sound_only() && !notice.starved) {
      link.seat.fed_at = now;
      link.seat.losses.on_passage(now);
    }

    if (is_newest && !notice.starved) playout_.on_notice(now, notice, link.carrier);
    if (notice.starved) playout_.on_starved(now);
    if (is_newest && !notice.starved && !notice.cut_off && notice.source == SourceState::kLive)
      playout_.on_served(now);
  }

  void on_piece(Instant now, Link& link, const wire::Piece& piece) {
    if (link.state != Link::State::kSeated) return;
    on_packet(now, link, piece.sequence, piece.echo);
    playout_.shift().on_piece(now, piece.data.size(), link.carrier);
    link.seat.arrivals.add(now, piece.sequence);
    if (piece.data.size() > kLargePieceBytes) link.seat.losses.on_passage(now);
    record_first_piece(link, piece.frame);

    const bool is_spare_key_piece =
        piece.frame == link.seat.finished_key &&
        link.seat.arrivals.answered_at() < link.seat.finished_key_at + 2 * wire::kEchoTick;
    if (is_spare_key_piece || !playout_.wants(piece.frame)) return link.seat.reports.on_needless_piece(now);

    link.seat.fed_at = now;
    playout_.on_served(now);
    if (link.is_prompt(now)) playout_.on_answered(now);
    if (is_key(piece.frame.kind)) {
      link.seat.key_piece_at = now;
      links_.on_key_piece(now, link, piece.frame);
      playout_.on_key_piece(now);
      if (!takes_key_piece(now, link)) return;
    }
    link.seat.reports.on_piece(now);
    std::optional<Frame> frame = assembler_.add(piece);
    if (is_key(piece.frame.kind))
      links_.set_begun_key(now, frame ? Assembler::BegunKey{} : assembler_.begun_key());
    if (piece.frame.kind == FrameKind::kSpine) playout_.on_spine_piece(assembler_.still_to_come(piece.frame));
    if (!frame) return;
    if (is_key(piece.frame.kind)) {
      link.seat.finished_key = piece.frame;
      link.seat.finished_key_at = now;
    }
    accept(now, link, std::move(*frame));
  }

  // A key pays for nothing if any of it came while a former counter could still be lost with the viewer.
  bool takes_key_piece(Instant now, Link& link) {
    const Instant pays_from = links_.key_pays_from(link);
    if (links_.key_began_at() < pays_from) {
      assembler_.drop_if([](const wire::FrameTag& tag) { return is_key(tag.kind); });
      links_.set_begun_key(now, {});
    }
    if (now < pays_from) link.seat.reports.on_piece(now);
    return now >= pays_from;
  }

  void accept(Instant now, Link& link, Frame frame) {
    if (frame.header().on_spine()) {
      link.seat.losses.on_passage(now);
      link.seat.reports.on_spine_frame(now);
    }
    const bool changes_epoch = frame.header().epoch != playout_.epoch();
    if (changes_epoch && !is_of_later_run(now, link.seat, frame.header())) return;
    links_.on_frame(now, link, frame.header());
    const bool is_leaf = frame.header().is_leaf();
    const bool was_key = is_key(frame.header().kind);
    playout_.accept(now, std::move(frame), link.seat.notice.relay);
    if (changes_epoch) playout_.on_notice(link.seat.noticed_at, link.seat.notice, link.carrier);
    assembler_.drop_if(
        [&](const wire::FrameTag& tag) { return is_key(tag.kind) ? was_key : !playout_.wants(tag); });
    if (!is_leaf) {
      announce(now);
    } else if (assembler_.empty()) {
      link.seat.reports.on_leaf(now);
    }
  }

  [[nodiscard]] bool is_of_later_run(Instant now, const Seating& seat, const FrameHeader& frame) const {
    return frame.epoch == seat.notice.epoch &&
           term_of(frame.id) >= playout_.least_term(now, frame.epoch, seat.source_now(now));
  }

  void record_first_piece(Link& link, const wire::FrameTag& tag) {
    if (!link.seat.begun.add(tag)) return;
    // A piece names only half of its epoch. The rest is known, unless the notice of a new one was lost.
    wire::ViewerReport held;
    playout_.describe(held);
    for (const Epoch epoch : {link.seat.notice.epoch, held.confirmed.epoch}) {
      if (wire::epoch_tag(epoch) != tag.epoch) continue;
      recorder_.record({.kind = EventKind::kReceived,
                        .viewer = config_.id,
                        .relay = link.seat.notice.relay,
                        .epoch = epoch,
                        .frame = tag.id,
                        .frame_kind = tag.kind});
      return;
    }
  }

  // Frames wait at the gate for a confirmation, so it is repeated where a loss is likely or slow to mend.
  void announce(Instant now) {
    for (Link& link : links_.all()) {
      const double stall = link.seat.arrivals.loss() * to_seconds(link.round_trip + 30ms);
      link.seat.reports.announce(now, link.carrier != Carrier::kWebTransport || stall < 1.5e-3 ? 0
                                      : stall < 3e-3                                           ? 1
                                                                                               : 2);
    }
  }

  void send_feedback(Instant now, Link& link) {
    const wire::ViewerReport report = links_.next_report(now, link);
    host_.send(link.id, wire::write(wire::Feedback{report, link.seat.arrivals.describe(now)}).view());
    link.seat.asked_fps = report.decode_fps;
    link.seat.reports.on_sent(now);
    if (report.holds_key) link.seat.reports.request(links_.key_pays_from(link));
  }

  [[nodiscard]] ViewerState state(Instant now) const {
    if (is_ended_) return ViewerState::kEnded;
    const Link* link = links_.feeder();
    const bool has_watched = playout_.counts().displayed > 0 || playout_.counts().live_at != kLongAgo;
    if (link == nullptr && links_.refusal()) {
      return links_.refusal() == RefusalReason::kVersion ? ViewerState::kOutdated : ViewerState::kRefused;
    }
    const bool is_fresh = now - playout_.last_displayed_at() < kStalePicture;
    if (link != nullptr) {
      const SourceState source = link->seat.notice.source;
      if (link->has_ended()) return ViewerState::kEnded;
      if (source == SourceState::kDisconnected) return ViewerState::kSourceDisconnected;
      if (source == SourceState::kNotStarted) {
        return has_watched ? ViewerState::kSourceDisconnected : ViewerState::kNotStarted;
      }
    }
    if (playout_.is_sound_only() && now - playout_.counts().live_at < kStalePicture)
      return ViewerState::kLive;
    if (links_.is_stranded()) return ViewerState::kStranded;
    if (link != nullptr && link->seat.notice.too_slow && now - link->heard_at < kStalePicture)
      return ViewerState::kTooSlow;
    if (is_fresh && playout_.counts().delay < 2 * kStalePicture + playout_.shift().value())
      return ViewerState::kLive;
    return has_watched && !is_fresh ? ViewerState::kReconnecting : ViewerState::kJoining;
  }

  ViewerConfig config_;
  ViewerHost& host_;
  Recorder& recorder_;
  Assembler assembler_;
  Playout playout_;
  Links links_;
  Instant expected_at_;
  Instant quiet_until_ = kLongAgo;
  std::uint32_t told_withdrawals_ = 0;
  std::uint64_t received_bytes_ = 0;
  bool is_ended_ = false;
};

Viewer::Viewer(Instant now, const ViewerConfig& config, ViewerHost& host, Recorder& recorder)
    : core_(std::make_unique<Core>(now, config, host, recorder)) {}

Viewer::~Viewer() = default;

void Viewer::on_opened(Instant now, ConnectionId connection) {
  core_->on_opened(now, connection);
}

void Viewer::on_message(Instant now, ConnectionId connection, ByteView message) {
  core_->on_message(now, connection, message);
}

void Viewer::on_closed(Instant now, ConnectionId connection) {
  core_->on_closed(now, connection);
}

void Viewer::on_decoder_lost(Instant /*now*/) {
  core_->playout().withdraw();
}

Instant Viewer::poll(Instant now) {
  return core_->poll(now);
}

Instant Viewer::quiet_until() const {
  return core_->quiet_until();
}

void Viewer::prefetch(int depth) const {
  depth == 0 ? prefetch_bytes(core_.get(), sizeof(Core)) : core_->prefetch_parts();
}

void Viewer::set_visible(bool visible) {
  core_->playout().set_visible(visible);
}

void Viewer::set_sound_only(bool sound_only) {
  core_->playout().set_sound_only(sound_only);
}

void Viewer::add_contacts(const std::vector<std::string>& contacts) {
  std::for_each(contacts.rbegin(), contacts.rend(),
                [&](const auto& contact) { core_->links().add_contact(contact); });
}

void Viewer::on_network_proven() {
  core_->links().on_network_proven();
}

void Viewer::leave(Instant /*now*/, bool may_return) {
  core_->links().leave(may_return);
}

SeatPass Viewer::pass() const {
  return core_->links().pass();
}

Instant Viewer::heard_at(Instant now, std::uint32_t epoch, SourceTime captured) const {
  return core_->playout().heard_at(now, epoch, captured);
}

ViewerStatus Viewer::status(Instant now) const {
  return core_->status(now);
}

}  // namespace holdfast::inline core
