#pragma once

#include <deque>
#include <future>

#include "service/recorder/librarian.h"
#include "service/recorder/second_copies.h"

namespace holdfast::inline service {

// Completes this recorder's archives from the other recorders that have the same lectures, and follows their
// deletions and restores. It waits for them and the disk, and belongs to one thread.
class Twins {
 public:
  struct Report {
    std::size_t filled = 0;  // entries that it got
    std::uint32_t lone_recordings = 0;
    // If it is retired and others have all that it has, those that were retired then. Or else none.
    std::set<std::uint32_t> handed_over_with;
    bool has_asked_for_orders = false;
    bool has_all_orders = false;  // every other recorder has told its own
    bool has_more_to_fetch = false;
  };

  Twins(std::shared_ptr<Library> library, RecorderSettings settings)
      : library_(std::move(library)), settings_(std::move(settings)) {}

  Report visit_all(const std::function<RecorderNews()>& news);

 private:
  using Digests = std::pair<std::uint64_t, std::uint64_t>;  // a twin's, and this recorder's
  struct Twin {
    TwinPort port;
    Holdings holdings;
    bool has_failed = false;
    bool has_told_orders = false;
    std::string edition;  // of its orders, when it last took them
    // Old recordings are compared in sweeps, a part at each visit, so that a lecture which is on never waits.
    Instant sweep_at = kLongAgo;
    std::optional<LectureId> swept_to;
    std::map<LectureId, Digests> exhausted;                  // when it had no more to give
    std::map<LectureId, std::pair<Digests, bool>> held_all;  // what holds_all() last found
  };

  std::string call(const Twin& twin, const std::string& path, std::string body = "") {
    return twin.port.call(client_, path, std::move(body));
  }
  std::vector<RecordingNote> list(Twin& twin, const std::string& query);
  void visit(Twin& twin, bool is_retired, const std::function<RecorderNews()>& news);
  void sweep(Twin& twin, const std::function<void(const RecordingNote&)>& take);
  void compare(Twin& twin, RecordingNote theirs, bool is_taped);
  void take_orders(Twin& twin);
  // Gives its summary.
  std::string learn_pauses(const Twin& twin, const RecordingNote& theirs, Recording& recording);
  void fetch_copy(const Twin& twin, const RecordingNote& theirs, Recording& recording);
  void check_cover(Twin& twin, const RecordingNote& theirs, bool is_retired);
  bool holds_all(const Twin& twin, Recording& recording);
  void begin_fetching_files(const Twin& twin, const RecordingNote& theirs);
  // True if there may be more to get. Asking makes it lively there, so the next visit meets it again.
  bool fetch_entries(Twin& twin, const RecordingNote& theirs, Recording& recording);

  std::shared_ptr<Library> library_;
  RecorderSettings settings_;
  SecondCopies second_copies_{library_, settings_.id.value()};
  HttpClient client_;
  std::map<std::string, Twin> twins_;  // by address
  bool is_taping_ = false;
  std::deque<std::pair<RecordingNote, std::future<void>>> fetches_;  // of whole archives, within one visit
  bool has_fetched_files_ = false;                                   // in this round
  bool has_asked_for_orders_ = false;
  std::size_t filled_ = 0;
  std::uint64_t losses_ = 0;
};

}  // namespace holdfast::inline service
