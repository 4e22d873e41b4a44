#include "viewer/viewer.h"

#include "repair/assembler.h"
#include "viewer/links.h"

namespace holdfast {
namespace {

constexpr Duration kLongPause = 120ms;
constexpr std::uint64_t kAbandonedKey = 900;  // captures
constexpr Duration kIdleFeedback = 75ms;
constexpr Duration kWaitingFeedback = 20ms;  // while a frame lacks pieces
constexpr Duration kFirstRepeat = 4ms;
constexpr Duration kProbeSpacing = 10ms;
constexpr Duration kOverslept = 200ms;
constexpr Duration kLongSleep = 1500ms;
constexpr Duration kStalePicture = 1s;

// Some 22 unanswered messages shut a browser's congestion window until long after an outage has ended. So the
// longer the relay has not answered, the less often it is told, at a pace that lasts for 1.4 s.
Instant feedback_due(const Link& link) {
  const Duration overdue = link.told_at - std::max(link.answer_due_at(), link.woken_at);
  if (overdue < 80ms || link.told_at < link.resumed_at + kProbeSpacing) return link.feedback.due();
  return link.told_at +
         (overdue > 1500ms ? 300ms : std::min<Duration>((overdue + link.notice.round_trip) / 4, 150ms));
}

// Only a packet newer than all before it shows that the relay lives.
void note_packet(Instant now, Link& link, std::uint64_t sequence, wire::Echo echo) {
  if (sequence <= link.arrivals.newest()) return;
  link.arrivals.on_echo(now, echo);
  if (now - link.heard_at > kLongPause) {
    // The relay has waited a long time for this, so it is said twice.
    link.resumed_at = now;
    link.feedback.request(now);
    link.repeats = 1;
    link.repeat_wait = kFirstRepeat;
  }
  link.heard_at = now;
}

}  // namespace

class Viewer::Core {
 public:
  Core(Instant now, ViewerConfig config, ViewerHost& host, Recorder& recorder)
      : config_(std::move(config)),
        host_(host),
        recorder_(recorder),
        playout_(config_.id, host, recorder),
        links_(config_, playout_, host, recorder),
        expected_at_(now) {}

  void on_opened(Instant now, ConnectionId connection) {
    if (Link* link = links_.find(connection)) links_.on_opened(now, *link);
  }

  void on_closed(Instant now, ConnectionId connection) {
    if (Link* link = links_.find(connection)) links_.on_closed(now, *link);
  }

  void on_message(Instant now, ConnectionId connection, ByteView message) {
    Link* link = links_.find(connection);
    if (link == nullptr) return;
    received_bytes_ += message.size();
    wire::dispatch<wire::Piece>(message, [&](const wire::Piece& piece) { on_piece(now, *link, piece); });
    wire::dispatch<wire::Notice>(message, [&](const wire::Notice& notice) { on_notice(now, *link, notice); });
    wire::dispatch<wire::Sound>(message, [&](const wire::Sound& sound) { playout_.on_sound(now, sound); });
    wire::dispatch<wire::Refusal>(message,
                                  [&](const auto& refusal) { links_.on_refusal(now, *link, refusal); });
  }

  Instant poll(Instant now) {
    const Duration overslept = now - std::min(now, expected_at_);
    if (overslept > kOverslept) links_.on_woken(now, expected_at_);
    // To a joiner an old picture is better than none.
    if (overslept > kLongSleep && playout_.counts().displayed > 0) playout_.on_woken(now);
    const Link* serving = links_.serving();
    playout_.set_source_lost(serving != nullptr && serving->notice.quiet);
    playout_.poll(now);
    if (playout_.withdrawals() != told_withdrawals_) {
      told_withdrawals_ = playout_.withdrawals();
      announce(now);
    }
    links_.poll(now);
    expected_at_ = std::min(playout_.deadline(now), links_.deadline());
    for (Link& link : links_.all()) {
      if (link.phase != Link::Phase::kSeated) continue;
      if (feedback_due(link) <= now) send_feedback(now, link);
      expected_at_ = std::min(expected_at_, feedback_due(link));
    }
    return expected_at_;
  }

  Playout& playout() { return playout_; }
  Links& links() { return links_; }

  [[nodiscard]] ViewerStatus status(Instant now) const {
    const Playout::Counts& counts = playout_.counts();
    ViewerStatus status{.state = state(now),
                        .refusal = links_.refusal().value_or(RefusalReason{}),
                        .retry_in = std::max(links_.retry_at() - now, Duration{}),
                        .delay = counts.delay,
                        .frames_verified = counts.verified,
                        .frames_displayed = counts.displayed,
                        .checksum_failures = assembler_.checksum_failures() + counts.broken_chains,
                        .received_bytes = received_bytes_,
                        .keys = counts.keys,
                        .freezes = counts.freezes,
                        .longest_gap = counts.longest_gap};
    if (const Link* link = links_.serving()) {
      status.seated = true;
      status.member = link->notice.member;
      status.starved = link->notice.quiet || link->notice.cut_off;
      status.relay = link->notice.relay;
      status.carrier = link->carrier;
      status.round_trip = link->notice.round_trip;
      status.loss = link->arrivals.loss();
    }
    return status;
  }

 private:
  void on_notice(Instant now, Link& link, const wire::Notice& notice) {
    const bool is_newest = notice.sequence >= link.notice.sequence;
    note_packet(now, link, notice.sequence, notice.echo);
    if (notice.sequence > link.notice.sequence && notice.source_now + kClockStep < link.notice.source_now)
      playout_.on_clock_step(now, notice.epoch, notice.source_now);
    links_.on_notice(now, link, notice);
    if (link.phase != Link::Phase::kSeated) return;
    link.arrivals.add(now, notice.sequence);

    if (is_newest && !notice.cut_off)
      playout_.on_source_clock(now, notice.epoch, notice.source_now, notice.round_trip);
  }

  void on_piece(Instant now, Link& link, const wire::Piece& piece) {
    if (link.phase != Link::Phase::kSeated) return;
    note_packet(now, link, piece.sequence, piece.echo);
    link.arrivals.add(now, piece.sequence);
    link.unfed_since = now;
    record_first_piece(link, piece.frame);

    const bool is_spare_key_piece = piece.frame == link.finished_key &&
                                    link.arrivals.answered_at() < link.finished_key_at + 2 * wire::kEchoTick;
    if (is_spare_key_piece || !playout_.wants(piece.frame)) {
      // Parity trails a frame closely. Anything later is a probe, so the last feedback was lost.
      if (now - link.told_at > kProbeSpacing) link.feedback.request(now + kProbeSpacing);
      return;
    }

    link.feedback.on_piece(now);
    std::optional<Frame> frame = assembler_.add(piece);
    if (!frame) return;
    if (is_key(piece.frame.kind)) {
      playout_.expect_loss(link.arrivals.loss());
      link.finished_key = piece.frame;
      link.finished_key_at = now;
    }
    const bool is_leaf = frame->header().is_leaf();
    playout_.accept(now, std::move(*frame), link.notice.relay);
    assembler_.drop_if([&](const wire::FrameTag& tag) {
      return is_key(tag.kind) ? is_key(piece.frame.kind) || raw(tag.id) + kAbandonedKey < raw(piece.frame.id)
                              : !playout_.wants(tag);
    });
    // Nothing waits for a leaf, so it is confirmed with the next frame.
    if (!is_leaf) {
      announce(now);
    } else if (assembler_.empty() && link.repeats == 0) {
      link.feedback.on_sent();
      link.feedback.request(std::max(link.told_at + kIdleFeedback, now + kProbeSpacing));
    }
  }

  void record_first_piece(Link& link, const wire::FrameTag& tag) {
    if (std::find(link.begun.begin(), link.begun.end(), tag) != link.begun.end()) return;
    link.begun[link.begun_count++ % link.begun.size()] = tag;
    // A piece names only half of its epoch. The rest is known, unless the notice of a new one was lost.
    wire::ViewerReport held;
    playout_.describe(held);
    for (const Epoch epoch : {link.notice.epoch, held.confirmed.epoch}) {
      if (wire::epoch_tag(epoch) != tag.epoch) continue;
      recorder_.record({.kind = EventKind::kReceived,
                        .viewer = config_.id,
                        .relay = link.notice.relay,
                        .epoch = epoch,
                        .frame = tag.id,
                        .frame_kind = tag.kind});
      return;
    }
  }

  // Frames wait at the gate for a confirmation, so it is repeated where a loss is likely or slow to mend.
  void announce(Instant now) {
    for (Link& link : links_.all()) {
      const double stall = link.arrivals.loss() * to_seconds(link.notice.round_trip + 30ms);
      link.feedback.request(now);
      link.repeats = link.carrier != Carrier::kWebTransport || stall < 1.5e-3 ? 0 : stall < 3e-3 ? 1 : 2;
      link.repeat_wait = kFirstRepeat;
    }
  }

  void send_feedback(Instant now, Link& link) {
    host_.send(link.id,
               wire::write(wire::Feedback{links_.next_report(link), link.arrivals.describe(now)}).view());
    link.feedback.on_sent();
    link.told_at = now;
    if (link.repeats > 0) {
      --link.repeats;
      link.feedback.request(now + link.repeat_wait);
      link.repeat_wait *= 3;
    } else {
      const bool is_waiting = !assembler_.empty() && link.carrier == Carrier::kWebTransport;
      link.feedback.request(now + (is_waiting ? kWaitingFeedback : kIdleFeedback));
    }
  }

  [[nodiscard]] ViewerState state(Instant now) const {
    const Link* link = links_.serving();
    const bool has_watched = playout_.counts().displayed > 0;
    if (link == nullptr && links_.refusal()) {
      return links_.refusal() == RefusalReason::kVersion ? ViewerState::kOutdated : ViewerState::kRefused;
    }
    const bool is_fresh = now - playout_.last_displayed_at() < kStalePicture;
    if (link != nullptr) {
      const SourceState source = link->notice.source;
      if (source == SourceState::kEnded) return ViewerState::kEnded;
      if (source == SourceState::kDisconnected) return ViewerState::kSourceDisconnected;
      if (source == SourceState::kNotStarted) {
        return has_watched ? ViewerState::kSourceDisconnected : ViewerState::kNotStarted;
      }
      if (link->notice.too_slow && now - link->heard_at < kStalePicture) return ViewerState::kTooSlow;
    }
    if (is_fresh && playout_.counts().delay < 2 * kStalePicture) return ViewerState::kLive;
    return has_watched && !is_fresh ? ViewerState::kReconnecting : ViewerState::kJoining;
  }

  ViewerConfig config_;
  ViewerHost& host_;
  Recorder& recorder_;
  Assembler assembler_;
  Playout playout_;
  Links links_;
  Instant expected_at_;
  std::uint32_t told_withdrawals_ = 0;
  std::uint64_t received_bytes_ = 0;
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

void Viewer::set_visible(bool visible) {
  core_->playout().set_visible(visible);
}

void Viewer::add_contacts(const std::vector<std::string>& contacts) {
  std::for_each(contacts.rbegin(), contacts.rend(),
                [&](const auto& contact) { core_->links().add_contact(contact); });
}

void Viewer::leave(Instant /*now*/) {
  core_->links().leave();
}

ViewerStatus Viewer::status(Instant now) const {
  return core_->status(now);
}

}  // namespace holdfast
