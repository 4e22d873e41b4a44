#include "lab/check/stream.h"

#include <algorithm>
#include <set>
#include <span>
#include <stdexcept>
#include <tuple>

namespace holdfast::inline lab::check {
namespace {

using CaptureTimes = std::map<std::pair<Epoch, FrameId>, TrueTime>;

// A capture that the encoder skipped still has its number.
void add_intervals(const CaptureTimes& captured, std::vector<Duration>& intervals) {
  for (auto one = captured.begin(); one != captured.end() && std::next(one) != captured.end(); ++one) {
    const auto [epoch, id] = one->first;
    const auto [next_epoch, next_id] = std::next(one)->first;
    if (next_epoch == epoch && term_of(next_id) == term_of(id)) {
      intervals.push_back((std::next(one)->second - one->second) / (capture_of(next_id) - capture_of(id)));
    }
  }
}

struct MadeRun {
  Run run;
  std::vector<Frame> frames;
};

auto picture_of(const Frame& frame) {
  return std::pair(frame.id, frame.version);
}

Frame as_frame(const StampedEvent& made, TrueTime captured) {
  const Event& event = made.event;
  return {.id = event.frame,
          .version = event.version,
          .kind = event.frame_kind,
          .reference_id = event.reference,
          .reference_version = event.reference_version,
          .refresh_slot = event.refresh_slot,
          .checksum = event.checksum,
          .captured = captured,
          .made = made.at,
          .bytes = event.bytes,
          .price = event.view};
}

// By their start, except that the terms of one epoch keep their order.
void sort_runs(std::vector<MadeRun>& runs) {
  std::ranges::stable_sort(runs, {}, [](const MadeRun& made) { return made.run.began; });
  std::map<Epoch, std::vector<std::size_t>> places;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    places[runs[index].run.epoch].push_back(index);
  }
  for (const auto& [epoch, own] : places) {
    std::vector<MadeRun> of_epoch;
    for (const std::size_t place : own) {
      of_epoch.push_back(std::move(runs[place]));
    }
    std::ranges::stable_sort(of_epoch, {}, [](const MadeRun& made) { return made.run.term; });
    for (std::size_t index = 0; index < own.size(); ++index) {
      runs[own[index]] = std::move(of_epoch[index]);
    }
  }
}

}  // namespace

// What cannot be placed until every log has been read.
struct Stream::Reading {
  std::vector<MadeRun> runs;
  std::vector<std::pair<const StoredLog*, StampedEvent>> copies;
  std::vector<std::pair<Event, Declaration>> declarations;
  std::vector<Duration> capture_intervals;
};

Stream::Stream(const Records& records, Findings& findings) {
  Reading reading;
  for (const StoredLog& log : records.logs) {
    if (StampedEvent first; log.owner.role == NodeRole::kEncoder && EventReader(log).next(first)) {
      logs.push_back(&log);
      read(log, reading);
    }
  }
  if (logs.empty()) {
    throw std::runtime_error("the encoder's records are missing or empty");
  }
  lay_out(reading, findings);
  link_frames();
  for (const auto& [log, made] : reading.copies) {
    add_copy(*log, made, findings);
  }
  add_declarations(reading, findings);
  std::ranges::stable_sort(keys, {}, &Key::made);
  std::ranges::sort(reports_heard);
  std::ranges::sort(leads);
  if (std::vector<Duration>& intervals = reading.capture_intervals; !intervals.empty()) {
    std::ranges::sort(intervals);
    capture_interval = intervals[intervals.size() / 2];
  }
  chain_.sum_up();
  sound.sum_up();
}

void Stream::read(const StoredLog& log, Reading& reading) {
  CaptureTimes captured;
  std::set<std::pair<Epoch, Term>> led;
  const std::size_t earlier_declarations = reading.declarations.size();
  EventReader reader(log);
  for (StampedEvent stamped; reader.next(stamped);) {
    const auto& [at, event] = stamped;
    // A run shows that its encoder led, whether or not that said so.
    const bool is_new_run = (event.kind == EventKind::kLed ||
                             (event.kind == EventKind::kMade && event.frame_kind != FrameKind::kJoinKey)) &&
                            led.emplace(event.epoch, term_of(event.frame)).second;
    if (is_new_run || event.kind == EventKind::kLed) {
      leads.push_back(at);
    }
    if (event.kind == EventKind::kLed) {
      promise = {event.report, event.view, event.bytes};
    } else if (event.kind == EventKind::kCaptured) {
      captured[{event.epoch, event.frame}] = at - Duration{event.count};
      // Two encoders that both think they lead take the same captures, which a chain pays for once.
      if (changes.try_emplace({event.epoch, capture_of(event.frame)}, event.view).second) {
        chain_.add(at - Duration{event.count}, event.bytes);
      }
    } else if (event.kind == EventKind::kCheckpointed ||
               (event.kind == EventKind::kMade && event.frame_kind == FrameKind::kJoinKey)) {
      reading.copies.emplace_back(&log, stamped);
    } else if (event.kind == EventKind::kMade) {
      const auto capture = captured.find({event.epoch, event.frame});
      if (capture == captured.end()) {
        throw std::runtime_error(fmt::format("{}: frame {} has no capture", log.name, event.frame));
      }
      const Run* last = reading.runs.empty() ? nullptr : &reading.runs.back().run;
      if (last == nullptr || last->log != &log || last->epoch != event.epoch ||
          last->term != term_of(event.frame)) {
        reading.runs.push_back({.run = {&log, event.epoch, term_of(event.frame), at}});
      }
      reading.runs.back().frames.push_back(as_frame(stamped, capture->second));
    } else if (event.kind == EventKind::kCommonDeclared) {
      reading.declarations.emplace_back(event, Declaration{.log = &log, .at = at});
    } else if (event.kind == EventKind::kCited && reading.declarations.size() > earlier_declarations) {
      reading.declarations.back().second.cited.push_back({event.session, event.report});
    } else if (event.kind == EventKind::kReportHeard) {
      reports_heard.push_back(at);
    } else if (event.kind == EventKind::kSounded) {
      sound.add(at, event);
    }
  }
  add_intervals(captured, reading.capture_intervals);
}

void Stream::lay_out(Reading& reading, Findings& findings) {
  sort_runs(reading.runs);
  for (auto& [run, made] : reading.runs) {
    std::map<std::uint8_t, FrameId> newest;  // of each version
    run.first = static_cast<FrameIndex>(frames.size());
    for (Frame& frame : made) {
      if (frame.id <= newest[frame.version] || find(run.epoch, frame.id, frame.version) != kNoFrame) {
        findings.add(Rule::kMismatch, frame.made, "frame {} was made twice, or out of order", frame.id);
        continue;
      }
      newest[frame.version] = frame.id;
      frame.run = static_cast<std::uint32_t>(runs.size());
      frame.starts_run = frames.size() == run.first;
      frames.push_back(frame);
    }
    std::ranges::sort(std::span(frames).subspan(run.first), {}, picture_of);
    run.end = static_cast<FrameIndex>(frames.size());
    runs_by_term_.emplace(std::pair(run.epoch, run.term), runs.size());
    runs.push_back(run);
  }
}

void Stream::link_frames() {
  std::vector<TrueTime> earliest_start(runs.size() + 1, kForever);  // of each run and all later ones
  for (std::size_t index = runs.size(); index-- > 0;) {
    earliest_start[index] = std::min(runs[index].began, earliest_start[index + 1]);
  }
  for (FrameIndex index = 0; index < frames.size(); ++index) {
    Frame& frame = frames[index];
    const Run& own = runs[frame.run];
    if (is_key(frame.kind)) {
      keys.push_back({.made = frame.made, .frame = index, .starts_run = frame.starts_run, .log = own.log});
    } else {
      frame.reference = find(own.epoch, frame.reference_id, frame.reference_version);
    }
    for (const Run& run : std::span(runs).subspan(frame.run)) {
      if (frame.next != kNoFrame && frames[frame.next].made <= earliest_start[&run - runs.data()]) {
        break;
      }
      const auto end = frames.begin() + run.end;
      const auto next = &run == &own
                            ? std::ranges::upper_bound(frames.begin() + index, end, frame.id, {}, &Frame::id)
                            : std::ranges::upper_bound(frames.begin() + run.first, end, frame.captured, {},
                                                       &Frame::captured);
      if (next != end && (frame.next == kNoFrame || next->made < frames[frame.next].made)) {
        frame.next = static_cast<FrameIndex>(next - frames.begin());
      }
    }
  }
}

void Stream::add_copy(const StoredLog& log, const StampedEvent& made, Findings& findings) {
  const FrameIndex index = find(made.event);
  const bool is_checkpoint = made.event.kind == EventKind::kCheckpointed;
  if (!is_checkpoint) keys.push_back({.made = made.at, .frame = index, .is_join_key = true, .log = &log});
  if (index == kNoFrame || frames[index].checksum != made.event.checksum) {
    findings.add(Rule::kMismatch, made.at, "the {} of frame {} does not hold that frame's picture",
                 is_checkpoint ? "checkpoint" : "join key", made.event.frame);
  } else if (is_checkpoint) {
    frames[index].has_checkpoint = true;
  } else {
    frames[index].join_key_bytes = std::max(made.event.bytes, 1U);
  }
}

void Stream::add_declarations(Reading& reading, Findings& findings) {
  findings.looked_at(Check::kCommon, reading.declarations.size());
  for (auto& [event, declaration] : reading.declarations) {
    declaration.frame = find(event);
    if (declaration.frame == kNoFrame) {
      findings.add(Rule::kNotCommon, declaration.at, "frame {} was declared common, but never made",
                   event.frame);
    } else {
      declarations.push_back(std::move(declaration));
    }
  }
  std::ranges::stable_sort(declarations, {}, &Declaration::at);
}

FrameIndex Stream::find(Epoch epoch, FrameId id, std::uint8_t version) const {
  const std::pair wanted(id, version);
  for (auto [entry, last] = runs_by_term_.equal_range({epoch, term_of(id)}); entry != last; ++entry) {
    const Run& run = runs[entry->second];
    if (run.first == run.end) {
      continue;
    }
    // With no skipped capture and one version of each, a frame is at the place that its id gives.
    const std::uint64_t place = raw(id) - raw(frames[run.first].id);
    if (place < run.end - run.first && picture_of(frames[run.first + place]) == wanted) {
      return static_cast<FrameIndex>(run.first + place);
    }
    const auto end = frames.begin() + run.end;
    const auto found = std::ranges::lower_bound(frames.begin() + run.first, end, wanted, {}, picture_of);
    if (found != end && picture_of(*found) == wanted) {
      return static_cast<FrameIndex>(found - frames.begin());
    }
  }
  return kNoFrame;
}

bool Stream::is_captured_later(FrameIndex frame, FrameIndex than) const {
  return frames[frame].run == frames[than].run ? frames[frame].id > frames[than].id
                                               : frames[frame].captured > frames[than].captured;
}

// A new term numbers its own captures, so across two runs they are counted too.
std::int64_t Stream::reach(const Frame& frame) const {
  const Frame& reference = frames[frame.reference];
  const std::int64_t numbered = std::int64_t{capture_of(frame.id)} - capture_of(reference.id);
  return frame.run == reference.run ? numbered
                                    : std::max(numbered, chain_.captures_before(frame.captured) -
                                                             chain_.captures_before(reference.captured));
}

}  // namespace holdfast::inline lab::check
