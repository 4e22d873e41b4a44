#pragma once

#include "service/fetch/admin_call.h"
#include "service/recorder/librarian.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Completes this recorder's archives from the other recorders that were given the same lectures, and follows
// their deletions. It waits for them and the disk, and belongs to one thread.
class Twins {
 public:
  Twins(std::shared_ptr<Library> library, RecorderSettings settings)
      : library_(std::move(library)), settings_(std::move(settings)) {}

  // Gives the number of entries that it got.
  std::size_t visit_all(const std::function<RecorderNews()>& news);

 private:
  struct Twin {
    AdminPort port;
    bool has_failed = false;
    Instant swept_at = kLongAgo;                   // when it last compared the old recordings too
    std::map<LectureId, std::uint64_t> exhausted;  // its digest, when it had no more to give
  };

  std::string call(const Twin& twin, const std::string& path, std::string body = "");
  void visit(Twin& twin, const std::function<RecorderNews()>& news);
  void compare(Twin& twin, RecordingNote theirs, bool is_taped);

  std::shared_ptr<Library> library_;
  RecorderSettings settings_;
  HttpClient client_;
  std::map<std::string, Twin> twins_;  // by address
  std::size_t filled_ = 0;
};

// The routes under /archives, for other recorders and `holdfast recording`.
HttpResponse answer_for_archives(Library& library, const std::string& fleet_secret, const RecorderNews& news,
                                 const HttpRequest& request);

}  // namespace holdfast::inline service
