#pragma once

#include <future>
#include <set>

#include "control/bulletin/bulletin.h"
#include "service/ingest/call_room.h"
#include "transport/srt/call_copies.h"

namespace holdfast::inline service {

// What a hall calls: a lecture's id, to which its second output adds a dash and a backup's mark.
struct CalledName {
  LectureId lecture{};
  CallKind kind;
};
std::optional<CalledName> parse_called_name(std::string_view name);

// What all the entrances of an ingest host share, whatever their protocols. Thread-safe.
class Reception {
 public:
  static constexpr std::size_t kMaxCalls = 256;
  // A presenter who calls again may leave a dead call behind for some seconds.
  static constexpr std::size_t kMaxCallsOfALecture = 4;

  enum class Refusal : std::uint8_t { kEnded, kHasOwnInput, kTooManyCalls, kHasPresenter };
  static std::string_view explain(Refusal refusal);

  // `copier` is as for draw_copy_name().
  Reception(std::string copier, std::string presenters_secret)
      : copier_(std::move(copier)), presenters_secret_(std::move(presenters_secret)) {}

  // `lent_secret` counts only for the lectures that the bulletin gives it to.
  void follow(std::shared_ptr<const Bulletin> bulletin, std::string lent_secret = "");
  // The campus's.
  void set_time(sys_seconds time) { time_ = time; }
  [[nodiscard]] sys_seconds time() const { return time_; }
  [[nodiscard]] std::shared_ptr<const Bulletin> bulletin() const;
  [[nodiscard]] std::string secret_of(LectureId lecture) const;
  // What its presenter must show.
  [[nodiscard]] std::string key_of(LectureId lecture) const;
  // Why a new call would be in vain, even with that key.
  [[nodiscard]] std::optional<Refusal> screen(LectureId lecture) const;
  // Or why a hall that calls that name with that key is refused.
  [[nodiscard]] tl::expected<CalledName, std::string> admit(std::string_view name,
                                                            const std::string& key) const;
  CallPlaces& places() { return places_; }
  // One that has lapsed does not count.
  [[nodiscard]] std::vector<LectureId> lectures_with_a_call() const;

 private:
  friend class LectureFeed;

  // It needs the lock.
  [[nodiscard]] bool is_full_for(LectureId lecture) const;

  std::string copier_;
  std::string presenters_secret_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Bulletin> bulletin_ = std::make_shared<Bulletin>();
  std::string lent_secret_;
  std::multiset<LectureId> calls_;
  std::multiset<LectureId> lapsed_;  // of those
  CallPlaces places_;
  mutable CallRoom room_;
  std::atomic<sys_seconds> time_;
};

// The stream of one caller who has shown a lecture's key. It goes to that lecture's encoders wherever they
// are, and nowhere while there are none. It belongs to one thread.
class LectureFeed {
 public:
  LectureFeed(Reception& reception, LectureId lecture, const Address& presenter, const CallKind& kind,
              std::uint32_t latency_ms = 0);
  ~LectureFeed();
  LectureFeed(const LectureFeed&) = delete;
  LectureFeed& operator=(const LectureFeed&) = delete;

  // Takes at most 1,456 bytes. Call it with none while the caller is silent. Gives why the call must end.
  std::optional<Reception::Refusal> pass_on(ByteView bytes);
  // The same, for any number of packets of MPEG-TS.
  std::optional<Reception::Refusal> pass_on_packets(ByteView packets);
  bool take_need_of_key() { return copies_.take_need_of_key(); }
  std::vector<Bytes> take_replies() { return copies_.take_replies(); }
  // Until the call ends, or must. False if it must. `watch` sees what is passed on, and may end it.
  bool pass_on_all(const std::stop_token& stop, SrtCall& call,
                   const std::function<void(ByteView)>& watch = {});
  // The call has ended with no goodbye, so its presenter may be back.
  void note_break() { copies_.note_end(/*has_hung_up=*/false); }
  // Its entrance is about to hang up.
  void end_for(std::string cause) { cause_ = std::move(cause); }

 private:
  void note_lapse(bool has_lapsed);
  void aim(const Bulletin& bulletin);

  Reception& reception_;
  LectureId lecture_;
  std::string key_;
  bool is_page_;
  bool has_lapsed_ = false;
  CallCopies copies_;
  std::optional<Reception::Refusal> refusal_;
  std::string cause_;
  Instant next_look_at_ = kLongAgo;
};

// Ends feeds on other threads, since each waits for those of its copies.
class FeedEndings {
 public:
  void add(std::unique_ptr<LectureFeed> feed);

 private:
  std::list<std::future<void>> endings_;
};

void log_call(LectureId lecture, const std::string& notice);
void log_refused_call(const Address& caller, const std::string& way, const std::string& cause);

}  // namespace holdfast::inline service
