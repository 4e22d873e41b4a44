#pragma once

#include "service/ingest/call_feed.h"

namespace holdfast::inline service {

// A call with a lecture's own key.
class LectureFeed final : public CallFeed {
 public:
  LectureFeed(Reception& reception, LectureId lecture, const Address& presenter, const CallKind& kind,
              Duration latency = {});
  ~LectureFeed() override;
  LectureFeed(const LectureFeed&) = delete;
  LectureFeed& operator=(const LectureFeed&) = delete;

  std::optional<Reception::Refusal> pass_on(ByteView bytes) override;
  bool take_need_of_key() override { return copies_.take_need_of_key(); }
  void note_end(std::optional<bool> has_hung_up) override { copies_.note_end(has_hung_up); }
  std::vector<Bytes> take_replies() { return copies_.take_replies(); }

 private:
  void note_lapse(bool has_lapsed);

  Reception& reception_;
  LectureId lecture_;
  std::string key_;
  bool is_page_;
  bool has_lapsed_ = false;
  CallCopies copies_;
  std::optional<Reception::Refusal> refusal_;
  Instant next_look_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
