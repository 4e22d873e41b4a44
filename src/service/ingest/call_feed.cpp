#include "service/ingest/call_feed.h"

#include "control/pool/pool_placement.h"
#include "service/ingest/lecture_feed.h"
#include "service/ingest/room_feed.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {

std::optional<Reception::Refusal> CallFeed::pass_on_packets(ByteView packets) {
  constexpr std::size_t kSevenPackets = 1316;
  for (; packets.size() > kSevenPackets; packets = packets.subspan(kSevenPackets))
    pass_on(packets.first(kSevenPackets));
  return pass_on(packets);
}

void CallFeed::pass_on_all(const std::stop_token& stop, SrtCall& call) {
  std::array<std::uint8_t, kLargestSrtMessage> message{};
  for (std::optional<std::size_t> bytes = 0; bytes && !stop.stop_requested(); bytes = call.read(message)) {
    note_end(call.has_hung_up());
    if (pass_on(ByteView(message).first(*bytes))) return;
  }
  note_end(call.has_hung_up());
}

void CallFeed::log_end(const CalledName& called, std::optional<Reception::Refusal> refusal) const {
  const std::string cause = refusal ? std::string(Reception::explain(*refusal)) : cause_;
  log_call(called, cause.empty() ? "has dropped" : "is hung up on: " + cause);
}

std::unique_ptr<CallFeed> open_feed(Reception& reception, const CalledName& called, const Address& caller,
                                    Duration latency) {
  if (called.room) return std::make_unique<RoomFeed>(reception, called, caller, latency);
  return std::make_unique<LectureFeed>(reception, called.lecture, caller, called.kind, latency);
}

void aim_at_lecture(CallCopies& copies, const Bulletin& bulletin, LectureId lecture, const std::string& key) {
  const auto open = bulletin.lectures.find(lecture);
  if (open == bulletin.lectures.end()) return copies.aim_at({});
  // An encoder that the plan has dropped serves until its successor is ready, and then hangs up.
  std::vector<EncoderInlet> inlets = copies.takers();
  for (const EncoderSlot& slot : open->second.plan.encoders) {
    if (slot.address == Address{}) continue;
    const Address inlet = source_port_of(slot.address);
    inlets.push_back({inlet, key, std::string(kSrtScheme) + format_address(inlet)});
  }
  copies.aim_at(inlets);
}

void FeedEndings::add(std::shared_ptr<void> feed) {
  if (!feed) return;
  endings_.remove_if([](const auto& ending) { return ending.wait_for(0s) == std::future_status::ready; });
  // With no room for a thread, it ends here.
  std::ignore = try_to_start([&] {
    endings_.push_back(std::async(std::launch::async, [last = std::move(feed)]() mutable { last.reset(); }));
  });
}

}  // namespace holdfast::inline service
