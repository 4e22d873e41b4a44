#pragma once

#include "service/ingest/call_feed.h"
#include "transport/ts/ts_watch.h"

namespace holdfast::inline service {

// A room's call, which goes to each of its lectures in turn, and nowhere between them. It is not hung up on
// for a lecture's sake, since nobody may be there to call again.
class RoomFeed final : public CallFeed {
 public:
  RoomFeed(Reception& reception, CalledName called, const Address& caller, Duration latency);
  ~RoomFeed() override;
  RoomFeed(const RoomFeed&) = delete;
  RoomFeed& operator=(const RoomFeed&) = delete;

  std::optional<Reception::Refusal> pass_on(ByteView bytes) override;
  bool take_need_of_key() override;
  void note_end(std::optional<bool> has_hung_up) override;

 private:
  void look(Instant now);
  void presume_unseen_queues();
  [[nodiscard]] StampTime sent(const std::optional<TsWatch::Stamp>& stamp) const;
  void turn_to(const std::vector<LectureId>& lectures);
  void aim(LectureId lecture, CallCopies& copies);

  Reception& reception_;
  const CalledName called_;
  const Address caller_;
  const Duration latency_;
  const std::uint64_t began_ms_;  // since 1970
  std::multimap<RoomId, Reception::CallOfARoom>::iterator entry_;
  std::shared_ptr<const Reception::ServedRoom> room_;
  TsWatch watch_;
  bool has_begun_ = false;
  Instant heard_at_;
  Instant next_look_at_ = kLongAgo;
  std::optional<Reception::Refusal> refusal_;
  FeedEndings endings_;
  std::map<LectureId, std::unique_ptr<CallCopies>> copies_;
};

}  // namespace holdfast::inline service
