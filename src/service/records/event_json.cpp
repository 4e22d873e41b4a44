#include "service/records/event_json.h"

#include <fmt/compile.h>

#include <array>

namespace holdfast::inline service {
namespace {

enum Field : std::uint16_t {
  kViewer = 1U << 0,
  kRelay = 1U << 1,
  kSession = 1U << 2,
  kReport = 1U << 3,
  kView = 1U << 4,
  kFrame = 1U << 5,
  kFrameKind = 1U << 6,
  kReference = 1U << 7,
  kSlots = 1U << 8,
  kChecksum = 1U << 9,
  kBytes = 1U << 10,
  kCount = 1U << 11,
  kPeer = 1U << 12,
  kTerm = 1U << 13,  // with no capture
  kSound = 1U << 14,
};

struct Shape {
  std::string_view name;
  int fields;
};

Shape shape_of(EventKind kind) {
  switch (kind) {
      // clang-format off
    case EventKind::kCaptured:        return {"captured", kFrame | kBytes | kCount};
    case EventKind::kMade:            return {"made", kFrame | kFrameKind | kReference | kSlots | kChecksum | kBytes | kCount};
    case EventKind::kCommonDeclared:  return {"common_declared", kFrame | kCount};
    case EventKind::kSessionGranted:  return {"session_granted", kRelay | kSession};
    case EventKind::kSessionEnded:    return {"session_ended", kRelay | kSession};
    case EventKind::kReportHeard:     return {"report_heard", kSession | kReport};
    case EventKind::kCited:           return {"cited", kSession | kReport | kView | kCount};
    case EventKind::kAttached:        return {"attached", kRelay | kSession};
    case EventKind::kDetached:        return {"detached", kSession | kCount};
    case EventKind::kReportSent:      return {"report_sent", kSession | kReport | kView | kPeer | kBytes | kCount};
    case EventKind::kSentUpward:      return {"sent_upward", kPeer | kBytes};
    case EventKind::kAdmitted:        return {"admitted", kViewer};
    case EventKind::kReleased:        return {"released", kViewer | kCount};
    case EventKind::kRedirected:      return {"redirected", kViewer};
    case EventKind::kTurnedAway:      return {"turned_away", kViewer | kCount};
    case EventKind::kPromoted:        return {"promoted", kViewer | kSession | kView | kCount};
    case EventKind::kDemoted:         return {"demoted", kViewer | kSession | kView | kCount};
    case EventKind::kHandedOver:      return {"handed_over", kViewer};
    case EventKind::kSent:            return {"sent", kViewer | kFrame | kFrameKind | kBytes};
    case EventKind::kHeard:           return {"heard", kViewer | kFrame};
    case EventKind::kHeardWithdrawal: return {"heard_withdrawal", kViewer};
    case EventKind::kAsked:           return {"asked", kViewer};
    case EventKind::kWelcomed:        return {"welcomed", kViewer | kRelay};
    case EventKind::kParted:          return {"parted", kViewer | kRelay};
    case EventKind::kRefused:         return {"refused", kViewer | kCount};
    case EventKind::kReceived:        return {"received", kViewer | kRelay | kFrame | kFrameKind};
    case EventKind::kConfirmed:       return {"confirmed", kViewer | kFrame | kFrameKind | kReference | kChecksum};
    case EventKind::kWithdrew:        return {"withdrew", kViewer};
    case EventKind::kDisplayed:       return {"displayed", kViewer | kRelay | kFrame | kChecksum};
    case EventKind::kLed:             return {"led", kTerm | kCount};
    case EventKind::kSteppedDown:     return {"stepped_down", kTerm};
    case EventKind::kVerified:        return {"verified", kFrame | kFrameKind | kReference | kChecksum};
    case EventKind::kKeyAccepted:     return {"key_accepted", kFrame | kFrameKind};
    case EventKind::kFedBy:           return {"fed_by", kRelay | kCount};
    case EventKind::kClockSet:        return {"clock_set", kSession | kChecksum | kCount};
    case EventKind::kSounded:         return {"sounded", kSound | kChecksum | kBytes | kCount};
    case EventKind::kPlayed:          return {"played", kViewer | kSound | kChecksum | kCount};
    case EventKind::kToldEnded:       return {"told_ended", kViewer};
    case EventKind::kCheckpointed:    return {"checkpointed", kFrame | kChecksum | kBytes};
    case EventKind::kOpened:          return {"opened", kViewer};
      // clang-format on
  }
  return {"unknown", ~0};
}

}  // namespace

std::string_view event_name(EventKind kind) {
  return shape_of(kind).name;
}

std::string_view frame_kind_name(FrameKind kind) {
  static constexpr std::array<std::string_view, 6> kNames{"inner",      "spine",    "anchor",
                                                          "shared_key", "join_key", "checkpoint"};
  return raw(kind) < kNames.size() ? kNames.at(raw(kind)) : "unknown";
}

void append_event_json(const Event& event, fmt::memory_buffer& out) {
  const Shape shape = shape_of(event.kind);
  const auto number = [&](int field, std::string_view name, std::uint64_t value) {
    if ((shape.fields & field) != 0) {
      fmt::format_to(fmt::appender(out), FMT_COMPILE(R"(,"{}":{})"), name, value);
    }
  };
  // As text, because many JSON readers round numbers above 2^53.
  const auto identifier = [&](int field, std::string_view name, std::uint64_t value) {
    if ((shape.fields & field) != 0) {
      fmt::format_to(fmt::appender(out), FMT_COMPILE(R"(,"{}":"{:016x}")"), name, value);
    }
  };
  fmt::format_to(fmt::appender(out), FMT_COMPILE(R"("event":"{}")"), shape.name);
  number(kFrame | kTerm, "term", raw(term_of(event.frame)));
  number(kFrame, "frame", capture_of(event.frame));
  number(kFrame, "version", event.version);
  if ((shape.fields & kFrameKind) != 0) {
    fmt::format_to(fmt::appender(out), FMT_COMPILE(R"(,"frame_kind":"{}")"),
                   frame_kind_name(event.frame_kind));
  }
  number(kReference, "reference_term", raw(term_of(event.reference)));
  number(kReference, "reference", capture_of(event.reference));
  number(kReference, "reference_version", event.reference_version);
  number(kSlots, "read_slot", event.read_slot);
  number(kSlots, "refresh_slot", event.refresh_slot);
  number(kBytes, "bytes", event.bytes);
  number(kCount, "count", event.count);
  if (event.kind == EventKind::kDisplayed && event.count > 0) number(kFrame, "left_out", event.count);
  if (event.kind == EventKind::kCaptured && event.view > 0) number(kFrame, "change", event.view);
  if (event.kind == EventKind::kCaptured && event.report > 0) number(kFrame, "guess", event.report);
  if (event.kind == EventKind::kMade && event.view > 0) number(kFrame, "price", event.view);
  if (event.kind == EventKind::kLed && event.report > 0) {
    number(kTerm, "max_kbps", event.report);
    number(kTerm, "guaranteed_kbps", event.view);
    number(kTerm, "window_bytes", event.bytes);
  }
  number(kRelay, "relay", raw(event.relay));
  number(kReport | kSound, "report", event.report);
  number(kView, "view", event.view);
  number(kPeer, "peer", event.peer);
  identifier(kSession, "session", raw(event.session));
  identifier(kViewer, "viewer", raw(event.viewer));
  identifier(kFrame | kTerm | kSound, "epoch", raw(event.epoch));
  identifier(kChecksum, "checksum", event.checksum);
}

}  // namespace holdfast::inline service
