#pragma once

#include <condition_variable>
#include <deque>
#include <future>

#include "control/forum_call/forum_call.h"
#include "service/control_server/copy_desk.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// Answers the relays' `POST /posts`. One transaction stores the calls that have come since the last, and each
// open lecture's sheet is read once for all relays. No method waits for the database. Thread-safe.
class ForumDesk {
 public:
  // `copies` is null with PostgreSQL.
  ForumDesk(const std::string& database, const Board& board, const CopyDesk* copies);

  HttpResponse answer(const HttpRequest& request);
  // The sum of the revisions of those lectures' sheets. A relay whose own differs calls.
  [[nodiscard]] std::uint64_t news_of(const std::vector<LectureId>& lectures) const;

 private:
  using Sheets = std::map<LectureId, std::shared_ptr<const Sheet>>;
  struct Waiting {
    std::string body;
    std::function<bool()> is_abandoned;
    Instant came_at;
    std::promise<HttpResponse> response;
  };
  struct Caller {
    Waiting waiting;
    ForumCall call;
    ForumReply reply;
  };

  void work(const std::stop_token& stop);
  std::vector<Caller> next_callers();
  void serve(std::vector<Caller> callers);
  [[nodiscard]] bool may_lack_rows() const;
  void store(std::vector<Caller>& callers);
  void read_sheets();

  const Board& board_;
  const CopyDesk* copies_;
  Catalogue catalogue_;
  const Instant started_at_;
  Snapshot<std::shared_ptr<const Sheets>> sheets_;
  std::mutex mutex_;
  std::condition_variable_any called_;
  std::deque<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace holdfast::inline service
