#include "lab/check/traces.h"

#include <algorithm>
#include <stdexcept>

#include "lab/check/bounds.h"
#include "service/records/event_codec.h"
#include "service/records/event_json.h"

namespace holdfast::inline lab::check {
namespace {

void add_step(Trace& trace, const Step& step) {
  ++trace.step_count;
  if (trace.keeps_steps) {
    trace.steps.push_back(step);
  }
}

class LogScan {
 public:
  LogScan(const ScanContext& context, ScannedLog& out, Findings& findings)
      : context_(context), out_(out), findings_(findings) {
    out_.runs_sent.resize(context.stream.runs.size());
  }

  void take(TrueTime at, const Event& event) {
    if (out_.owner.role == NodeRole::kRelay && is_of_an_earlier_swarm(at, event)) {
      out_.earlier_swarm_until = at;
      count_seats(event);
    } else if (out_.owner.role == NodeRole::kRelay) {
      take_from_relay(at, event);
    } else if (out_.owner.role == NodeRole::kEncoder) {
      take_from_parent(at, event);
    } else if (event.kind == EventKind::kPlayed) {
      take_played(at, event);
    } else if (event.kind == EventKind::kOpened) {
      out_.handshakes += at <= context_.world.run.until ? 1 : 0;
    } else {
      take_from_viewer(at, event);
    }
  }

 private:
  // Every swarm gives its viewers the same ids.
  [[nodiscard]] bool is_of_an_earlier_swarm(TrueTime at, const Event& event) const {
    return at < context_.world.run.from - kRunUp && context_.world.numbers.contains(event.viewer);
  }

  [[nodiscard]] bool is_another(const std::string* lecture) const {
    return lecture != nullptr && *lecture != context_.lecture;
  }

  void count_seats(const Event& event) {
    seats_taken_ += event.kind == EventKind::kAdmitted ? 1 : 0;
    seats_taken_ -= event.kind == EventKind::kReleased ? 1 : 0;
  }

  void take_from_viewer(TrueTime at, const Event& event) {
    Step step{.at = at, .kind = event.kind, .frame_kind = event.frame_kind};
    if (event.kind != EventKind::kConfirmed) {
      step.relay = context_.relays.index_of(event.relay);
    }
    Trace& trace = out_.traces[event.viewer];
    if (event.kind == EventKind::kReceived) {
      step.frame = frame_as_made(Rule::kUnknownFrame, at, event);
    } else if (event.kind == EventKind::kConfirmed || event.kind == EventKind::kDisplayed) {
      step.frame = frame_as_verified(at, event);
      if (event.kind == EventKind::kDisplayed && step.frame != kNoFrame && at <= context_.world.run.until)
        count_display(step.frame);
    } else if (event.kind == EventKind::kRefused) {
      add_step(trace, {.at = at, .reason = static_cast<RefusalReason>(event.count), .kind = event.kind});
    } else {
      add_step(trace, step);
    }
    if (step.frame != kNoFrame) {
      add_step(trace, step);
    }
  }

  void count_display(FrameIndex frame) {
    out_.displays.resize(context_.stream.frames.size());
    ++out_.displays[frame];
  }

  // What no encoder sent is concealment, and fills no hole.
  void take_played(TrueTime at, const Event& event) {
    if (const std::optional<Soundtrack::Index> packet = context_.stream.sound.find(event)) {
      add_step(out_.traces[event.viewer],
               {.at = at - Duration{event.count}, .packet = *packet, .kind = event.kind});
    } else if (const std::string* other = context_.origins.of_sound(event); is_another(other)) {
      findings_.add(Rule::kOtherLecture, at, "{} played sound of lecture {}",
                    context_.world.name_of(event.viewer), *other);
    }
  }

  void take_from_relay(TrueTime at, const Event& event) {
    switch (event.kind) {
      case EventKind::kSent:
        take_sent(at, event);
        break;
      case EventKind::kHeard:
        take_heard(at, event);
        break;
      case EventKind::kAdmitted:
      case EventKind::kReleased:
        take_seat_change(at, event);
        break;
      case EventKind::kHeardWithdrawal:
      case EventKind::kHandedOver:
        add_step(trace_of(event), {.at = at, .kind = event.kind});
        break;
      case EventKind::kRedirected:
      case EventKind::kTurnedAway:
        out_.sent_away.emplace_back(event.viewer, at);
        break;
      case EventKind::kPromoted:
        trace_of(event).memberships.push_back({.session = &session_of(at, event),
                                               .section = event.count,
                                               .first_view = event.view,
                                               .span = {at, kForever}});
        break;
      case EventKind::kDemoted:
        take_demotion(at, event);
        break;
      case EventKind::kKeyAccepted:
        out_.keys[{context_.stream.find(event), event.frame_kind == FrameKind::kJoinKey}].add(
            {.accepted = at});
        break;
      case EventKind::kFedBy:
        take_feed(at, event);
        break;
      default:
        take_from_parent(at, event);
        take_fleet_event(at, event);
    }
  }

  void take_from_parent(TrueTime at, const Event& event) {
    if (event.kind == EventKind::kSessionGranted || event.kind == EventKind::kSessionEnded ||
        event.kind == EventKind::kReportHeard) {
      out_.as_parent.push_back({at, event.session, event.report, event.kind});
    }
  }

  void take_fleet_event(TrueTime at, const Event& event) {
    if (event.kind == EventKind::kAttached) {
      Session& last = session_of(at, event);
      (last.is_detached ? add_session(at, event) : last).parent = event.relay;
    } else if (event.kind == EventKind::kDetached) {
      take_detachment(at, event);
    } else if (event.kind == EventKind::kCited && report_ != nullptr && event.count != 0) {
      report_->other_views[event.count] = event.view;
    } else if (event.kind == EventKind::kCited && report_ != nullptr) {
      report_->cited.push_back({event.session, event.report});
    } else if (event.kind == EventKind::kReportSent) {
      report_ = &(session_of(at, event).reports[event.report] = {.at = at, .view = event.view});
    }
    if (event.kind == EventKind::kReportSent || event.kind == EventKind::kSentUpward) {
      out_.sent_upward.push_back({at, event.peer});
      if (event.bytes > kMaxReportBytes) {
        findings_.add(Rule::kMessageSize, at, "relay {} sent {} bytes upward in one message",
                      raw(out_.owner.relay), event.bytes);
      }
    }
  }

  // Both encoders are kRoot, so an end closes one feed only.
  void take_feed(TrueTime at, const Event& event) {
    const auto open = std::ranges::find_if(out_.feeds, [&](const Feed& feed) {
      return feed.parent == event.relay && feed.span.until == kForever;
    });
    if (event.count != 0) {
      out_.feeds.push_back({event.relay, {at, kForever}});
    } else if (open != out_.feeds.end()) {
      open->span.until = at;
    }
  }

  void take_sent(TrueTime at, const Event& event) {
    const FrameIndex frame = frame_as_made(Rule::kUnknownFrame, at, event);
    if (frame == kNoFrame) {
      return;
    }
    Trace& trace = trace_of(event);
    add_step(trace, {.at = at, .frame = frame, .kind = event.kind, .frame_kind = event.frame_kind});
    const Frame& made = context_.stream.frames[frame];
    out_.runs_sent[made.run].add({at, made.made});
    if (is_key(event.frame_kind)) {
      out_.keys[{frame, event.frame_kind == FrameKind::kJoinKey}].add({.sent = at});
    }
    if (trace.keeps_steps) {
      if (trace.bytes_by_second.empty() || trace.bytes_by_second.back().first < at / 1s) {
        trace.bytes_by_second.emplace_back(at / 1s, 0);
      }
      trace.bytes_by_second.back().second += event.bytes;
      if (is_key(event.frame_kind)) {
        trace.key_bursts.push_back({at, frame, event.frame_kind, event.bytes});
      }
    }
    if (at > context_.world.run.until) {
      return;
    }
    (is_key(event.frame_kind) ? trace.key_bytes : trace.other_bytes) += event.bytes;
    if (is_key(event.frame_kind) && !trace.memberships.empty() &&
        trace.memberships.back().span.until == kForever &&
        (event.frame_kind == FrameKind::kJoinKey || !context_.stream.frames[frame].starts_run)) {
      out_.key_bytes_to_members += event.bytes;
    }
  }

  void take_heard(TrueTime at, const Event& event) {
    ++out_.confirmations_by_second[at / 1s];
    const FrameIndex frame = context_.stream.find(event);
    if (frame != kNoFrame) {
      add_step(trace_of(event), {.at = at, .frame = frame, .kind = event.kind});
    }
  }

  void take_seat_change(TrueTime at, const Event& event) {
    add_step(trace_of(event), {.at = at, .seats_taken = seats_taken_, .kind = event.kind});
    count_seats(event);
    if (event.kind == EventKind::kAdmitted) {
      out_.admitted.emplace_back(event.viewer, at);
    }
  }

  void take_demotion(TrueTime at, const Event& event) {
    const Session* session = &session_of(at, event);
    for (Membership& membership : trace_of(event).memberships) {
      if (membership.session == session && membership.span.until == kForever) {
        membership.end_view = event.view;
        membership.span.until = at;
      }
    }
  }

  // Another worker's section keeps its members until it has heard.
  void take_detachment(TrueTime at, const Event& event) {
    Session& session = session_of(at, event);
    if (event.count == 0) {
      session.is_detached = true;
      session.ended = std::min(session.ended, at);
    }
    for (auto& [viewer, trace] : out_.traces) {
      for (Membership& membership : trace.memberships) {
        if (membership.session == &session && membership.section == event.count) {
          membership.span.until = std::min(membership.span.until, at);
        }
      }
    }
  }

  Trace& trace_of(const Event& event) {
    Trace& trace = out_.traces[event.viewer];
    trace.relay = out_.owner.relay;
    return trace;
  }

  Session& session_of(TrueTime at, const Event& event) {
    const auto [first, end] = out_.sessions.equal_range(event.session);
    return first == end ? add_session(at, event) : std::prev(end)->second;
  }

  Session& add_session(TrueTime at, const Event& event) {
    return out_.sessions.emplace(event.session, Session{.relay = out_.owner.relay, .attached = at})->second;
  }

  // Only the encoder's word makes a frame a key.
  FrameIndex frame_as_made(Rule rule, TrueTime at, const Event& event) {
    const FrameIndex index = context_.stream.find(event);
    if (event.frame_kind == FrameKind::kCheckpoint) {
      findings_.add(Rule::kKeySpacing, at,
                    "{}: {} the checkpoint of frame {}, which is thus a key with no turn",
                    context_.world.name_of(event.viewer), event_name(event.kind), event.frame);
      return kNoFrame;
    }
    if (index != kNoFrame) {
      const Frame& frame = context_.stream.frames[index];
      if (event.kind == EventKind::kDisplayed ||
          (event.frame_kind == FrameKind::kJoinKey ? frame.join_key_bytes != 0
                                                   : is_key(event.frame_kind) == is_key(frame.kind))) {
        return index;
      }
    }
    if (const std::string* other = context_.origins.of_frame(event); is_another(other)) {
      findings_.add(Rule::kOtherLecture, at, "{}: {} frame {} of lecture {}",
                    context_.world.name_of(event.viewer), event_name(event.kind), event.frame, *other);
      return kNoFrame;
    }
    findings_.add(rule, at, "{}: {} {} frame {}, which the encoder never made",
                  context_.world.name_of(event.viewer), event_name(event.kind),
                  frame_kind_name(event.frame_kind), event.frame);
    return kNoFrame;
  }

  FrameIndex frame_as_verified(TrueTime at, const Event& event) {
    const FrameIndex index = frame_as_made(Rule::kMismatch, at, event);
    if (index == kNoFrame) {
      return kNoFrame;
    }
    const Frame& frame = context_.stream.frames[index];
    const bool names_reference = event.kind == EventKind::kConfirmed && !is_key(event.frame_kind);
    if (event.checksum == frame.checksum &&
        (!names_reference ||
         (event.reference == frame.reference_id && event.reference_version == frame.reference_version))) {
      return index;
    }
    findings_.add(Rule::kMismatch, at, "{} {} frame {} with another checksum or reference than the encoder's",
                  context_.world.name_of(event.viewer), event_name(event.kind), event.frame);
    return kNoFrame;
  }

  const ScanContext& context_;
  ScannedLog& out_;
  Findings& findings_;
  SentReport* report_ = nullptr;
  std::uint32_t seats_taken_ = 0;
};

}  // namespace

RelayNumbering::RelayNumbering(const Records& records) {
  for (const StoredLog& log : records.logs) {
    if (log.owner.role == NodeRole::kRelay) {
      ids_.push_back(log.owner.relay);
    }
  }
  std::ranges::sort(ids_);
  ids_.erase(std::unique(ids_.begin(), ids_.end()), ids_.end());
  if (ids_.size() > std::numeric_limits<RelayIndex>::max()) {
    throw std::runtime_error("the checker takes at most 65,535 relays");
  }
}

RelayIndex RelayNumbering::index_of(RelayId relay) const {
  if (raw(relay) < ids_.size() && ids_[raw(relay)] == relay) {
    return static_cast<RelayIndex>(relay);
  }
  const auto found = std::ranges::lower_bound(ids_, relay);
  return static_cast<RelayIndex>(found != ids_.end() && *found == relay ? found - ids_.begin()
                                                                        : std::ssize(ids_));
}

void scan_log(const ScanContext& context, const StoredLog& log, ScannedLog& out, Findings& findings) {
  out.owner = log.owner;
  LogScan scan(context, out, findings);
  EventReader reader(log);
  for (StampedEvent stamped; reader.next(stamped); ++out.events) {
    out.written = {std::min(out.written.from, stamped.at), stamped.at};
    if (stamped.event.kind == EventKind::kClockSet) {
      out.clock_step =
          std::max<Duration>({out.clock_step, stamped.event.count * 1ms, std::chrono::abs(log.shift)});
    } else {
      scan.take(stamped.at, stamped.event);
    }
  }
}

void load_steps(const ScanContext& context, const StoredLog& log, const std::vector<ViewerId>& viewers,
                ScannedLog& scanned) {
  ScannedLog again{.owner = log.owner};
  for (const ViewerId viewer : viewers) {
    again.traces[viewer].keeps_steps = true;
    again.traces[viewer].steps.reserve(scanned.traces.at(viewer).step_count);
  }
  Findings found_before(context.world.run);
  LogScan scan(context, again, found_before);
  EventReader reader(log);
  for (StampedEvent stamped; reader.next(stamped);) {
    const Event& event = stamped.event;
    // Every viewer's seat counts toward `seats_taken`.
    if (event.kind == EventKind::kAdmitted || event.kind == EventKind::kReleased ||
        (event.kind != EventKind::kClockSet && again.traces[event.viewer].keeps_steps)) {
      scan.take(stamped.at, event);
    }
  }
  for (const ViewerId viewer : viewers) {
    Trace& trace = scanned.traces.at(viewer);
    trace.steps = std::move(again.traces[viewer].steps);
    trace.bytes_by_second = std::move(again.traces[viewer].bytes_by_second);
    trace.key_bursts = std::move(again.traces[viewer].key_bursts);
  }
}

}  // namespace holdfast::inline lab::check
