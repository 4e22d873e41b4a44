#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <tl/expected.hpp>

#include "control/bulletin/bulletin.h"
#include "service/ingest/call_room.h"
#include "transport/srt/call_kind.h"
#include "transport/srt/call_places.h"

namespace holdfast::inline service {

// What an encoder calls: a lecture's id or a room's, to which a second output adds a dash and a backup's
// mark.
struct CalledName {
  LectureId lecture{};
  CallKind kind;
  std::optional<RoomId> room;  // in place of a lecture
  std::string key;             // that it has shown, once it is admitted

  [[nodiscard]] bool is_for_the_same_as(const CalledName& other) const {
    return lecture == other.lecture && room == other.room;
  }
};
std::optional<CalledName> parse_called_name(std::string_view name);

// What all the entrances of an ingest host share, whatever their protocols. Thread-safe.
class Reception {
 public:
  static constexpr std::size_t kMaxCalls = 256;
  // Also of a room. A presenter who calls again may leave a dead call behind for some seconds.
  static constexpr std::size_t kMaxCallsOfALecture = 4;

  enum class Refusal : std::uint8_t { kEnded, kHasOwnInput, kTooManyCalls, kHasPresenter, kNoRoom, kOldKey };
  static std::string_view explain(Refusal refusal);

  // `copier` is as for draw_copy_name().
  Reception(std::string copier, std::string presenters_secret)
      : copier_(std::move(copier)), presenters_secret_(std::move(presenters_secret)) {}

  // `lent_secret` counts for rooms, and for the lectures that the bulletin gives it to.
  void follow(std::shared_ptr<const Bulletin> bulletin, std::string lent_secret = "");
  // The campus's time when the monotonic clock began.
  void set_origin(std::chrono::sys_time<Duration> origin) { origin_ = origin; }
  [[nodiscard]] std::chrono::sys_time<Duration> time_at(Instant now) const {
    return origin_.load() + now.time_since_epoch();
  }
  [[nodiscard]] sys_seconds time() const;
  [[nodiscard]] std::shared_ptr<const Bulletin> bulletin() const;
  [[nodiscard]] std::string secret_of(LectureId lecture) const;
  // What its caller must show. It is empty for a room that the campus does not have.
  [[nodiscard]] std::string key_of(LectureId lecture) const;
  [[nodiscard]] std::string key_of(const CalledName& called) const;
  // Why a new call would be in vain, even with that key.
  [[nodiscard]] std::optional<Refusal> screen(LectureId lecture) const;
  [[nodiscard]] std::optional<Refusal> screen(const CalledName& called) const;
  // Or why one who calls that name with that key is refused.
  [[nodiscard]] tl::expected<CalledName, std::string> admit(std::string_view name,
                                                            const std::string& key) const;
  CallPlaces& places() { return places_; }
  // One that has lapsed does not count.
  [[nodiscard]] std::vector<LectureId> lectures_with_a_call() const;
  [[nodiscard]] std::vector<RoomCall> room_calls() const;
  // How late rooms have just been, for the next process to read. A new call may bring the old one's queue.
  std::string write_queues();
  void read_queues(const std::string& text);

 private:
  friend class LectureFeed;
  friend class RoomFeed;

  // As the bulletin has it.
  struct ServedRoom {
    std::string key;
    Duration delay{};
    std::vector<BookedLecture> lectures;  // that are open
    std::vector<RoomQueue> queues;
  };
  struct Queue {
    std::uint32_t late_s = 0;
    std::uint32_t minute = 0;  // since 1970, in which it was last seen
  };
  struct CallOfARoom {
    RoomCall report;
    std::vector<LectureId> fed;
  };

  static std::optional<Refusal> refusal_by(const Bulletin& bulletin, LectureId lecture);
  // Null if there is none.
  [[nodiscard]] std::shared_ptr<const ServedRoom> find(RoomId room) const;
  [[nodiscard]] std::uint32_t minute() const;
  // These need the lock.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_full_for(LectureId lecture) const;
  [[nodiscard]] bool is_full_for(RoomId room) const;

  std::string copier_;
  std::string presenters_secret_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Bulletin> bulletin_ = std::make_shared<Bulletin>();
  std::map<RoomId, std::shared_ptr<const ServedRoom>> rooms_;
  std::string lent_secret_;
  std::multiset<LectureId> calls_;
  std::multiset<LectureId> lapsed_;  // of those
  std::multimap<RoomId, CallOfARoom> room_calls_;
  std::map<RoomId, Queue> queues_;
  CallPlaces places_;
  mutable CallRoom room_;
  std::atomic<std::chrono::sys_time<Duration>> origin_;
};

void log_call(LectureId lecture, const std::string& notice);
void log_call(const CalledName& called, const std::string& notice);
void log_refused_call(const Address& caller, const std::string& way, const std::string& cause);

}  // namespace holdfast::inline service
