#include "service/relay_server/epilogue.h"

#include "service/server/server_basics.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kPagesInAnswer = 8;
constexpr Duration kSummaryPeriod = 250ms;

}  // namespace

Epilogue::Epilogue(Instant now, RelayId self, LectureId lecture, const std::string& stream, LastFrames frames,
                   Transcript transcript, ServerPort& fleet)
    : began_at_(now),
      lecture_(lecture),
      frames_(std::move(frames)),
      transcript_(std::move(transcript)),
      port_(fleet, lecture),
      recorders_(now, self, stream, Random(draw_seed()), frames_.cache, map_, port_, unrecorded_) {
  recorders_.set_welcome({.followers = true});
}

void Epilogue::on_message(Instant now, const Address& from, ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  if (!envelope) return;
  bool is_wanted = std::ranges::count(recorders_.list(), envelope->session, &Child::session) > 0;
  wire::dispatch<wire::Attach>(envelope->message, [&](const wire::Attach& attach) {
    is_wanted = attach.role == wire::ChildRole::kRecorder;
  });
  if (is_wanted) recorders_.on_message(now, from, *envelope);
  if (std::ranges::count(recorders_.relay_addresses(), from) == 0) return;
  wire::dispatch<wire::TranscriptRequest>(envelope->message, [&](const wire::TranscriptRequest& request) {
    for (const auto& page :
         transcript_.answer(now, request, kPagesInAnswer, kMaxMessageBytes - sizeof(SessionId)))
      send_message(port_, from, {}, page);
  });
}

Instant Epilogue::poll(Instant now) {
  if (recorders_.list().empty()) return kNever;
  wire::StreamStatus status = frames_.status;
  status.source = SourceState::kEnded;
  status.source_now += now - began_at_;
  frames_.backlog.poll(now, frames_.cache, recorders_.list());
  recorders_.poll(now, status, {});
  if (now >= summary_at_) {
    summary_at_ = now + kSummaryPeriod;
    for (const Address& recorder : recorders_.relay_addresses())
      send_message(port_, recorder, {}, transcript_.summary());
  }
  return std::min(recorders_.deadline(), now + kAudioPacketTime);
}

}  // namespace holdfast::inline service
