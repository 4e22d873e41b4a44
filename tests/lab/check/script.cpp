#include "script.h"

#include <algorithm>

namespace holdfast {
namespace {

using enum EventKind;

struct SetClock final : TrueClock {
  [[nodiscard]] TrueTime now() const override { return time; }
  TrueTime time{};
};

constexpr std::array<LogOwner, kLogCount> kOwners{{{NodeRole::kEncoder},
                                                   {NodeRole::kRelay, RelayId{0}},
                                                   {NodeRole::kRelay, RelayId{1}},
                                                   {NodeRole::kViewers},
                                                   {.role = NodeRole::kEncoder, .encoder = 1},
                                                   {NodeRole::kRelay, RelayId{0}},
                                                   {NodeRole::kRelay, RelayId{2}}}};

}  // namespace

LogOwner owner_of(Log log) {
  return kOwners.at(log);
}

Match is(EventKind kind, ViewerId viewer, std::uint64_t first, std::uint64_t last) {
  return [=](const Line& line) {
    const std::uint64_t frame = raw(line.event.frame);
    return line.event.kind == kind && (viewer == ViewerId{} || line.event.viewer == viewer) &&
           (first == 0 || (frame >= first && frame <= std::max(first, last)));
  };
}

Match during(Log log, TrueTime from, TrueTime until) {
  return [=](const Line& line) { return line.log == log && line.at >= from && line.at < until; };
}

Event Script::about(EventKind kind, ViewerId viewer, std::uint64_t frame) {
  const bool is_spine = frame % 8 == 1;
  return {
      .kind = kind,
      .viewer = viewer,
      .epoch = kEpoch,
      .frame = FrameId{frame},
      .frame_kind = frame == 1 ? FrameKind::kSharedKey : (is_spine ? FrameKind::kSpine : FrameKind::kInner),
      .reference = FrameId{frame == 1 ? 0 : (frame - 2) / 8 * 8 + 1},
      .read_slot = 0,
      .refresh_slot = is_spine ? std::uint8_t{0} : kNoSlot,
      .checksum = frame * 7919,
      .bytes = frame == 1 ? kKeyBytes : 1000};
}

Script::Script() {
  for (const std::uint32_t number : {0, 1}) {
    const ViewerId viewer = number == 0 ? kAnn : kBob;
    relays.push_back({.relay = RelayId{number}, .site = "site", .max_viewers = 2});
    viewers.push_back({.number = number,
                       .link = number == 0 ? "far" : "wired",
                       .covered = true,
                       .round_trip = 10ms,
                       .downlink_mbps = 10});
    lives.push_back({.number = number, .viewer = viewer});
    add(number == 0 ? kRelay0 : kRelay1, 0ms,
        {.kind = kAttached, .relay = kRoot, .session = number == 0 ? kSession0 : kSession1});
    add(kViewers, 0ms, {.kind = kAsked, .viewer = viewer});
    add(kRelay0, 5ms, {.kind = kAdmitted, .viewer = viewer});
    add(kViewers, 10ms, {.kind = kWelcomed, .viewer = viewer});
    add(kRelay0, captured(1) + 21ms, {.kind = kPromoted, .viewer = viewer, .session = kSession0, .view = 1});
  }
  for (std::uint64_t frame = 1; frame <= kFrames; ++frame) {
    add_frame(frame);
  }
}

void Script::add_frame(std::uint64_t frame) {
  const TrueTime at = captured(frame);
  add(kEncoder, at, {.kind = kCaptured, .epoch = kEpoch, .frame = FrameId{frame}, .bytes = 500});
  add(kEncoder, at + 2ms, about(kMade, {}, frame));
  for (const ViewerId viewer : {kAnn, kBob}) {
    add(kRelay0, at + 10ms, about(kSent, viewer, frame));
    add(kViewers, at + 15ms, about(kReceived, viewer, frame));
    add(kViewers, at + 15ms, about(kConfirmed, viewer, frame));
    add(kRelay0, at + 20ms, about(kHeard, viewer, frame));
    add(kViewers, at + 30ms, about(kDisplayed, viewer, frame));
  }
  if (frame % 8 == 1) {
    const auto number = static_cast<std::uint32_t>(frame);
    add(kEncoder, at + 28ms, about(kCommonDeclared, {}, frame));
    for (const SessionId session : {kSession0, kSession1}) {
      // Each report is in a view of its own, numbered like its frame.
      add(session == kSession0 ? kRelay0 : kRelay1, at + 25ms,
          {.kind = kReportSent, .session = session, .report = number, .view = number, .bytes = 256});
      add(kEncoder, at + 27ms, {.kind = kReportHeard, .session = session, .report = number});
      add(kEncoder, at + 28ms, {.kind = kCited, .session = session, .report = number});
    }
  }
}

void Script::erase(const Match& match) {
  ASSERT_GT(std::erase_if(lines, match), 0U);
}

void Script::edit(const Match& match, const std::function<void(Line&)>& change) {
  ASSERT_TRUE(std::ranges::any_of(lines, match));
  for (Line& line : lines) {
    if (match(line)) {
      change(line);
    }
  }
}

FaultNote& Script::fault(FaultKind kind, FaultTarget target, std::uint32_t id, TrueTime from,
                         TrueTime until) {
  return faults.emplace_back(
      FaultNote{.kind = kind, .target = target, .id = id, .from = from, .until = until});
}

void Script::freeze(std::uint64_t from_frame, Duration gap) {
  const TrueTime resumes = captured(from_frame) + 30ms + gap;
  std::uint64_t next = from_frame;
  while (captured(next + 1) + 30ms <= resumes) {
    ++next;
  }
  erase(is(kDisplayed, kAnn, from_frame + 1, next - 1));
  if (next <= kFrames) {
    edit(is(kDisplayed, kAnn, next), [&](Line& line) { line.at = resumes; });
  }
}

void Script::turn_away(TrueTime at) {
  add(kRelay1, at - 5ms, {.kind = kTurnedAway, .viewer = kAnn});
  add(kViewers, at, {.kind = kParted, .viewer = kAnn});
  add(kViewers, at, {.kind = kRefused, .viewer = kAnn});
}

void Script::make_join_key(std::uint64_t frame) {
  Event key = about(kMade, {}, frame);
  key.frame_kind = FrameKind::kJoinKey;
  key.bytes = 3 * kKeyBytes;
  add(kEncoder, captured(frame) + 3ms, key);
}

void Script::send_join_key(Log relay, std::uint64_t frame) {
  for (const EventKind kind : {kSent, kConfirmed}) {
    Event event = about(kind, kAnn, frame);
    event.frame_kind = FrameKind::kJoinKey;
    event.bytes = kind == kSent ? 3 * kKeyBytes : 0;
    add(kind == kSent ? relay : kViewers, captured(frame) + (kind == kSent ? 9ms : 14ms), event);
  }
}

void Script::join_late(TrueTime asked, std::uint64_t frame) {
  erase([&](const Line& line) {
    const bool is_kept =
        raw(line.event.frame) == frame && (line.event.kind == kHeard || line.event.kind == kDisplayed);
    return line.event.viewer == kAnn && raw(line.event.frame) <= frame && !is_kept;
  });
  viewers[0].joins = lives[0].born = asked;
  add(kViewers, asked, {.kind = kAsked, .viewer = kAnn});
  add(kRelay0, captured(frame), {.kind = kAdmitted, .viewer = kAnn});
  add(kViewers, captured(frame) + 5ms, {.kind = kWelcomed, .viewer = kAnn});
  make_join_key(frame);
  send_join_key(kRelay0, frame);
  add(kRelay0, captured(frame) + 21ms,
      {.kind = kPromoted, .viewer = kAnn, .session = kSession0, .view = static_cast<std::uint32_t>(frame)});
}

void Script::move(std::uint64_t frame, TrueTime promoted) {
  edit([&](const Line& line) { return line.event.viewer == kAnn && raw(line.event.frame) >= frame; },
       [](Line& line) {
         line.log = line.log == kRelay0 ? kRelay1 : line.log;
         line.event.relay = RelayId{1};
       });
  add(kRelay1, captured(frame), {.kind = kAdmitted, .viewer = kAnn});
  add(kRelay1, captured(frame), about(kHeard, kAnn, raw(about(kHeard, kAnn, frame).reference)));
  add(kViewers, captured(frame) + 5ms, {.kind = kWelcomed, .viewer = kAnn, .relay = RelayId{1}});
  add(kViewers, captured(frame) + 6ms, {.kind = kParted, .viewer = kAnn});
  add(kRelay1, promoted,
      {.kind = kPromoted,
       .viewer = kAnn,
       .session = kSession1,
       .view = static_cast<std::uint32_t>(promoted * 30 / 1s)});
}

Records Script::records() const {
  const std::unique_ptr<RecordStore> store = make_memory_store();
  SetClock clock;
  std::vector<Line> sorted = lines;
  std::ranges::stable_sort(sorted, {}, &Line::at);
  std::array<std::unique_ptr<Recorder>, kLogCount> logs;
  for (const Line& line : sorted) {
    std::unique_ptr<Recorder>& log = logs.at(line.log);
    if (!log) {
      log = store->open_log(owner_of(line.log), clock);
    }
    clock.time = line.at;
    log->record(line.event);
  }
  // Each start of an encoder opens a log, even if nothing is written there.
  const auto open_empty_log = [&](std::uint32_t encoder) {
    std::ignore = store->open_log({.role = NodeRole::kEncoder, .encoder = encoder}, clock);
  };
  if (start.encoders == 2 && !logs[kNextEncoder]) open_empty_log(1);
  for (const FaultNote& fault : faults) {
    if (fault.kind == FaultKind::kKill && fault.target == FaultTarget::kEncoder) open_empty_log(fault.id);
  }
  const auto note_all = [&](const auto& notes) {
    for (const auto& note : notes) {
      store->note(note);
    }
  };
  if (is_described) {
    store->note(start);
    store->note(end);
    note_all(relays);
    note_all(viewers);
    note_all(lives);
    note_all(faults);
    note_all(other_notes);
  }
  return store->read();
}

Report Script::judge(Duration clock_error) const {
  // Each viewer is a shard of its own.
  return check_records(records(), {.clock_error = clock_error, .threads = 2, .steps_in_a_shard = 1});
}

std::vector<std::string_view> Script::failing(Duration clock_error) const {
  const Report report = judge(clock_error);
  std::vector<std::string_view> names;
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    if (report.verdicts.at(index).violations != 0) {
      names.push_back(kCheckNames.at(index));
    }
  }
  return names;
}

}  // namespace holdfast
