#pragma once

#include <future>
#include <list>

#include "service/ingest/reception.h"
#include "transport/srt/call_copies.h"

namespace holdfast::inline service {

// The stream of one caller who has shown a key. It belongs to one thread.
class CallFeed {
 public:
  virtual ~CallFeed() = default;

  // Takes at most 1,456 bytes. Call it with none while the caller is silent. Gives why the call must end.
  virtual std::optional<Reception::Refusal> pass_on(ByteView bytes) = 0;
  // The same, for any number of packets of MPEG-TS.
  std::optional<Reception::Refusal> pass_on_packets(ByteView packets);
  // Until the call ends, or must.
  void pass_on_all(const std::stop_token& stop, SrtCall& call);
  virtual bool take_need_of_key() = 0;
  // As for CallCopies. With false, its presenter may be back.
  virtual void note_end(std::optional<bool> has_hung_up) = 0;
  // Its entrance is about to hang up.
  void end_for(std::string cause) { cause_ = std::move(cause); }

 protected:
  static constexpr Duration kLookPeriod = 50ms;

  void log_end(const CalledName& called, std::optional<Reception::Refusal> refusal) const;

 private:
  std::string cause_;
};

// `called` is one that the reception has admitted.
std::unique_ptr<CallFeed> open_feed(Reception& reception, const CalledName& called, const Address& caller,
                                    Duration latency = {});

// Wherever the lecture's encoders are, and nowhere while it is not open.
void aim_at_lecture(CallCopies& copies, const Bulletin& bulletin, LectureId lecture, const std::string& key);

// Ends feeds and their copies on other threads, since each waits for its own.
class FeedEndings {
 public:
  void add(std::shared_ptr<void> feed);

 private:
  std::list<std::future<void>> endings_;
};

}  // namespace holdfast::inline service
