#pragma once

#include <boost/asio/thread_pool.hpp>
#include <list>
#include <thread>

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "service/control_server/catalogue_copy.h"
#include "service/server/side_thread.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Has other hosts keep a copy of an SQLite catalogue, and takes back whatever a host has and the catalogue
// lacks. A host is told to delete no file before then, so an empty catalogue destroys nothing. No method
// waits for a disk. Thread-safe.
class CopyDesk {
 public:
  // Make it before anything else opens the database.
  CopyDesk(EventLoop& loop, const ControlSettings& settings, const std::string& database, Board& board);
  ~CopyDesk();
  CopyDesk(const CopyDesk&) = delete;
  CopyDesk& operator=(const CopyDesk&) = delete;

  [[nodiscard]] bool is_keeper(HostId host) const;
  // To a CopyCall.
  HttpResponse answer(const HttpRequest& request);
  // Gives `stored` once a keeper has all that has been committed by now. If one on another machine could and
  // has not by `deadline`, it gives 503.
  HttpResponse confirm(HttpResponse stored, Instant deadline) const;
  // A host has bookings that the catalogue lacks, or is yet to say whether it has.
  [[nodiscard]] bool may_lack_bookings(const HeardHosts& hosts) const {
    return may_lack(CopyPart::kTimetable, hosts);
  }
  // The same for that part, which is handed in after those before it.
  [[nodiscard]] bool may_lack(CopyPart part, const HeardHosts& hosts) const;
  [[nodiscard]] std::shared_ptr<CatalogueCopy> copy() const { return copy_; }

 private:
  struct Caller {
    CopyFiles files;
    Instant heard_at;
    Instant kept_at = kLongAgo;  // when it was last a keeper
    Instant had_all_at = kLongAgo;
    bool has_had_timetable = false;
    bool hands_in = false;
    bool hands_in_timetable = false;
    std::set<std::string> unreadable;
    // Files that it has handed in to their ends. A last record that is cut short was never confirmed.
    std::set<std::string> read_out;
  };

  void choose();
  [[nodiscard]] bool is_awaited(const HeardHost& host) const;
  std::string fault(Instant now);
  [[nodiscard]] bool is_kept(const CatalogueCopy::Parts& since) const;
  void note_who_is_read_out();
  CopyTask serve(const CopyCall& call);
  // False if no key opens it.
  bool take_back(const CopyCall& call);
  [[nodiscard]] std::optional<CopyTask> next_to_take(const Caller& caller);
  [[nodiscard]] std::optional<CopyTask> next_to_remove(HostId host, const Caller& caller,
                                                       const CatalogueCopy::Parts& parts) const;
  [[nodiscard]] bool has_everything(const Caller& keeper, const CatalogueCopy::Parts& since) const;
  HttpResponse confirm(HttpResponse stored, const CatalogueCopy::Parts& since, Instant stored_at,
                       Instant deadline) const;

  Board& board_;
  std::vector<Seal> seals_;
  std::shared_ptr<CatalogueCopy> copy_;
  Catalogue catalogue_;
  const Instant started_at_;
  Instant taken_at_ = kLongAgo;  // when it last took rows back
  Instant kept_at_;              // when the catalogue last had a keeper, or needed none
  mutable std::mutex mutex_;
  bool is_empty_;  // the catalogue was at the start, and has taken no timetable back
  std::map<HostId, Caller> callers_;
  std::map<HostId, Instant> keepers_;  // since when
  std::map<HostId, Instant> failed_at_;
  CatalogueCopy::Parts last_parts_;  // a round ago
  std::set<HostId> elsewhere_;       // the hosts that could keep it on another machine
  std::stop_source stop_;
  std::list<SideThread> makers_;
  boost::asio::thread_pool thread_{1};
  std::jthread chooser_;
};

}  // namespace holdfast::inline service
