// The viewer core's face toward web/src/worker/core.ts. Times cross it as milliseconds in a double.
#include <algorithm>
#include <array>
#include <limits>
#include <optional>

#include "core/base/invariant.h"
#include "core/captions/caption_reader.h"
#include "core/forum/viewer_forum.h"
#include "core/viewer/viewer.h"
#include "service/page/support_code.h"

#define FROM_HOST(name) extern "C" __attribute__((import_module("host"), import_name(#name)))
#define FOR_HOST(name) extern "C" __attribute__((export_name(#name)))

FROM_HOST(connect) void host_connect(double connection, const char* contact, std::size_t size, int carrier);
FROM_HOST(send) void host_send(double connection, const std::uint8_t* message, std::size_t size);
FROM_HOST(close) void host_close(double connection);
FROM_HOST(decoderReady) bool host_decoder_ready();
FROM_HOST(decode)
void host_decode(int codec, std::uint64_t epoch, std::uint64_t frame, std::uint64_t reference, int kind,
                 std::uint64_t checksum, const std::uint8_t* payload, std::size_t size, bool display,
                 double show_at_ms, double delay_ms);
FROM_HOST(play) void host_play(const std::uint8_t* opus, std::size_t size, double play_at_ms);
FROM_HOST(caption)
void host_caption(std::uint64_t id, const char* text, std::size_t size, double show_at_ms, double age_ms);
FROM_HOST(said)
void host_said(std::uint64_t id, std::uint64_t after, const char* text, std::size_t size, double age_ms);
FROM_HOST(hasTranscript) void host_has_transcript();
FROM_HOST(receipt) void host_receipt(std::uint64_t topic, bool is_question, int outcome, int choice);
FROM_HOST(shownPoll)
void host_shown_poll(std::uint64_t topic, const char* text, std::size_t size, bool is_open);
FROM_HOST(shownChoice) void host_shown_choice(const char* text, std::size_t size, double count);
FROM_HOST(shownQuestion)
void host_shown_question(std::uint64_t topic, const char* text, std::size_t size, double votes);
FROM_HOST(hasSheet) void host_has_sheet();
FROM_HOST(statusField) void host_status_field(const char* name, std::size_t size, double value);

namespace holdfast::inline apps {
namespace {

// web/src/terms.ts lists these enumerations by position.
static_assert(raw(ViewerState::kStranded) == 9 && raw(RefusalReason::kUnavailable) == 5 &&
              raw(FrameKind::kJoinKey) == 4 && raw(Carrier::kWebSocket) == 1 && raw(CodecId::kAv1) == 1 &&
              raw(PostOutcome::kNotOffered) == 10);

Instant to_instant(double ms) {
  return Instant{from_seconds(ms / 1e3)};
}

double to_ms(Duration span) {
  return to_seconds(span) * 1e3;
}

ConnectionId to_connection(double number) {
  return ConnectionId{static_cast<std::uint64_t>(number)};
}

template <typename Id>
double to_number(Id id) {
  return static_cast<double>(raw(id));
}

class BrowserHost final : public ViewerHost {
 public:
  void connect(ConnectionId connection, std::string_view contact, Carrier carrier) override {
    host_connect(to_number(connection), contact.data(), contact.size(), raw(carrier));
  }
  void send(ConnectionId connection, ByteView message) override {
    host_send(to_number(connection), message.data(), message.size());
  }
  void close(ConnectionId connection) override { host_close(to_number(connection)); }
  bool decoder_ready() override { return host_decoder_ready(); }
  void decode(const DecodeOrder& order) override {
    host_decode(raw(order.codec), raw(order.epoch), raw(order.frame), raw(order.reference), raw(order.kind),
                order.checksum, order.payload.data(), order.payload.size(), order.display,
                to_ms(order.show_at.time_since_epoch()), to_ms(order.delay));
  }
  void play(const SoundOrder& order) override {
    host_play(order.opus.data(), order.opus.size(), to_ms(order.play_at.time_since_epoch()));
  }
};

// One instance of the module is one viewer.
struct Module {
  std::array<std::uint8_t, kMaxMessageBytes> mailbox{};  // carries each message or text, either way
  BrowserHost host;
  NullRecorder recorder;
  // dav1d takes up to 45 ms over a large frame here, and the page paints at the next refresh.
  ViewerConfig config{.decode_time = 55ms};
  std::optional<Viewer> started;
  CaptionReader captions;
  ViewerForum forum;

  [[nodiscard]] ByteView mail(std::size_t size) const {
    invariant(size <= mailbox.size(), "mail fits the mailbox");
    return {mailbox.data(), size};
  }
  [[nodiscard]] std::string mail_text(std::size_t size) const {
    const ByteView text = mail(size);
    return {text.begin(), text.end()};
  }
  Viewer& viewer() {
    invariant(started.has_value(), "the viewer has started");
    return *started;
  }
};

Module& module() {
  static Module instance;
  return instance;
}

void read_captions(Instant now, ConnectionId connection, const wire::Captions& captions) {
  const auto [lines, request] = module().captions.on_captions(now, captions);
  if (request) module().host.send(connection, wire::write(*request).view());
  for (const wire::CaptionLine& line : lines) {
    if (line.text.empty()) continue;
    const Instant show_at = module().viewer().heard_at(now, line.epoch, line.posted);
    host_caption(line.id, line.text.data(), line.text.size(), to_ms(show_at.time_since_epoch()),
                 to_ms(line.age));
  }
}

void tell_transcript(Instant now) {
  for (const wire::CaptionLine& line : module().captions.take_transcript(now))
    host_said(line.id, line.after, line.text.data(), line.text.size(), to_ms(line.age));
  host_has_transcript();
}

void tell_sheet(const Sheet& sheet) {
  const wire::ShownPoll& poll = sheet.head.poll;
  for (std::uint8_t part = 0; poll.topic != TopicId{} && part <= poll.choices; ++part) {
    const std::string& text = sheet.texts.find({poll.topic, part})->second;
    if (part == 0) {
      host_shown_poll(raw(poll.topic), text.data(), text.size(), poll.is_open);
    } else {
      host_shown_choice(text.data(), text.size(), part <= poll.counts.size() ? poll.counts[part - 1] : -1.0);
    }
  }
  for (const auto& [topic, votes] : sheet.head.questions) {
    const std::string& text = sheet.texts.find({topic})->second;
    host_shown_question(raw(topic), text.data(), text.size(), votes);
  }
  host_has_sheet();
}

Instant poll_forum(Instant now) {
  ViewerForum& forum = module().forum;
  if (now >= forum.deadline()) {
    const ViewerStatus status = module().viewer().status(now);
    if (const auto message = forum.poll(now, {status.connection, status.shift}))
      module().host.send(status.connection, message->view());
  }
  for (const auto& [topic, is_question, outcome, choice] : forum.take_receipts())
    host_receipt(raw(topic), is_question, raw(outcome), static_cast<int>(choice));
  if (const std::optional<Sheet> sheet = forum.take_sheet()) tell_sheet(*sheet);
  return forum.deadline();
}

template <typename Number>
void tell(std::string_view name, Number value) {
  host_status_field(name.data(), name.size(), static_cast<double>(value));
}

}  // namespace

FOR_HOST(mailbox) std::uint8_t* mailbox() {
  return module().mailbox.data();
}

FOR_HOST(mailboxSize) std::size_t mailbox_size() {
  return module().mailbox.size();
}

FOR_HOST(setStream) void set_stream(std::size_t size) {
  module().config.stream = module().mail_text(size);
}

// Contacts are gathered one by one, for the next start() or addContacts().
FOR_HOST(gatherContact) void gather_contact(std::size_t size) {
  module().config.contacts.push_back(module().mail_text(size));
}

FOR_HOST(start)
void start(double now, std::uint64_t id, std::uint64_t holder, std::uint64_t proof, std::uint64_t seed,
           bool has_webtransport, bool has_websocket, bool takes_long_batches, bool is_home_busy) {
  Module& self = module();
  self.config.id = ViewerId{id};
  self.config.pass = {ViewerId{holder}, proof};
  self.config.seed = seed;
  self.config.has_webtransport = has_webtransport;
  self.config.has_websocket = has_websocket;
  self.config.takes_long_batches = takes_long_batches;
  self.config.is_home_busy = is_home_busy;
  self.started.emplace(to_instant(now), self.config, self.host, self.recorder);
  self.config.contacts.clear();
}

FOR_HOST(addContacts) void add_contacts() {
  module().viewer().add_contacts(module().config.contacts);
  module().viewer().on_network_proven();
  module().config.contacts.clear();
}

// Leaves the code in the mailbox, and returns its size.
FOR_HOST(supportCode) std::size_t mail_support_code() {
  const SeatPass pass = module().viewer().pass();
  const std::string code = support_code(pass == SeatPass{} ? module().config.id : pass.holder);
  std::ranges::copy(code, module().mailbox.begin());
  return code.size();
}

// Likewise the contact of the relay that serves it.
FOR_HOST(contact) std::size_t mail_contact(double now) {
  const std::string contact = module().viewer().status(to_instant(now)).contact;
  std::ranges::copy(contact, module().mailbox.begin());
  return contact.size();
}

FOR_HOST(passHolder) std::uint64_t pass_holder() {
  return raw(module().viewer().pass().holder);
}

FOR_HOST(passProof) std::uint64_t pass_proof() {
  return module().viewer().pass().proof;
}

FOR_HOST(onOpened) void on_opened(double now, double connection) {
  module().viewer().on_opened(to_instant(now), to_connection(connection));
}

FOR_HOST(onMessage) void on_message(double now, double connection, std::size_t size) {
  module().viewer().on_message(to_instant(now), to_connection(connection), module().mail(size));
  module().forum.on_message(to_instant(now), module().mail(size));
  wire::dispatch<wire::Captions>(module().mail(size), [&](const wire::Captions& captions) {
    read_captions(to_instant(now), to_connection(connection), captions);
    tell_transcript(to_instant(now));
  });
  wire::dispatch<wire::TranscriptSummary, wire::TranscriptPage>(module().mail(size), [&](const auto& part) {
    if (const auto request = module().captions.on_transcript(to_instant(now), part))
      module().host.send(to_connection(connection), wire::write(*request).view());
    tell_transcript(to_instant(now));
  });
}

FOR_HOST(wantTranscript) void want_transcript(bool is_wanted) {
  module().captions.want_transcript(is_wanted);
}

// Its text is in the mailbox.
FOR_HOST(post)
void post(double now, std::uint64_t browser, std::uint64_t topic, std::uint32_t choice, double age_ms,
          std::size_t size) {
  module().forum.post(to_instant(now), {browser, TopicId{topic}, choice, from_seconds(age_ms / 1e3),
                                        module().mail_text(size)});
}

FOR_HOST(onClosed) void on_closed(double now, double connection) {
  module().viewer().on_closed(to_instant(now), to_connection(connection));
}

FOR_HOST(onDecoderLost) void on_decoder_lost(double now) {
  module().viewer().on_decoder_lost(to_instant(now));
}

FOR_HOST(poll) double poll_viewer(double now) {
  const Instant core_due = module().viewer().poll(to_instant(now));
  const Instant next = std::min(core_due, poll_forum(to_instant(now)));
  return next == kNever ? std::numeric_limits<double>::infinity() : to_ms(next.time_since_epoch());
}

FOR_HOST(setVisible) void set_visible(bool visible) {
  module().viewer().set_visible(visible);
}

FOR_HOST(setSoundOnly) void set_sound_only(bool sound_only) {
  module().viewer().set_sound_only(sound_only);
}

// A page cannot tell being closed from being reloaded.
FOR_HOST(leave) void leave(double now) {
  module().viewer().leave(to_instant(now), true);
}

FOR_HOST(tellStatus) void tell_status(double now) {
  const ViewerStatus status = module().viewer().status(to_instant(now));
  tell("state", raw(status.state));
  tell("refusal", raw(status.refusal));
  tell("retryInMs", to_ms(status.retry_in));
  tell("seated", status.seated);
  tell("member", status.member);
  tell("hasSpare", status.has_spare);
  tell("starved", status.starved);
  tell("paused", status.paused);
  tell("isRecorded", status.is_recorded ? int{*status.is_recorded} : -1);
  tell("relay", raw(status.relay));
  tell("carrier", raw(status.carrier));
  tell("roundTripMs", to_ms(status.round_trip));
  tell("delayMs", to_ms(status.delay));
  tell("shiftMs", to_ms(status.shift));
  tell("loss", status.loss);
  tell("framesVerified", status.frames_verified);
  tell("framesDisplayed", status.frames_displayed);
  tell("checksumFailures", status.checksum_failures);
  tell("receivedBytes", status.received_bytes);
  tell("keys", status.keys);
  tell("freezes", status.freezes);
  tell("longestGapMs", to_ms(status.longest_gap));
}

}  // namespace holdfast::inline apps
