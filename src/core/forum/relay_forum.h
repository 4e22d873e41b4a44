#pragma once

#include <optional>
#include <span>
#include <unordered_map>

#include "core/base/token_bucket.h"
#include "core/forum/post_queue.h"

namespace holdfast::inline core {

// All that a relay has to tell control, whatever the number of its lectures and students.
struct ForumCall {
  std::map<LectureId, std::uint64_t> revisions;  // of the sheet of each lecture that it carries, or zero
  std::vector<StudentPost> posts;
};

struct ForumReply {
  std::vector<wire::ForumReceipt> receipts;  // one for each post
  std::map<LectureId, Sheet> sheets;         // those that are newer
};

// A relay host's part in the forums of all its lectures, beside its cores and like them with no I/O. It
// gathers posts into calls, and hands out receipts and sheets while frames leave its link idle.
class RelayForum {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    virtual std::vector<LectureId> lectures() = 0;
    virtual std::vector<ConnectionId> seats(LectureId lecture) = 0;
    // From then on nothing waits for the link.
    virtual Instant link_idle_from() = 0;
    // The connection may have closed.
    virtual void send(Instant now, LectureId lecture, ConnectionId connection, ByteView message) = 0;
    // It is answered later by on_reply(), and no other is made before that.
    virtual void call_control(ForumCall call) = 0;
  };
  // By a connection's ticket.
  struct Speaker {
    LectureId lecture{};
    std::string student;  // empty on a shared link
    std::vector<std::uint64_t> revocation_ids;
  };
  struct Counts {
    std::uint64_t stored = 0;
    std::uint64_t refused = 0;
    std::uint64_t dropped = 0;  // for a limit, with no receipt
  };

  RelayForum(Host& host, bool has_control) : host_(host), has_control_(has_control) {}

  static bool is_for_it(ByteView message) {
    return wire::is_one_of<wire::ForumPost, wire::ForumRequest>(message);
  }
  // False if it is malformed or of a flood, and is left to the core.
  bool on_viewer_message(Instant now, ConnectionId connection, Speaker speaker, ByteView message);
  void on_viewer_closed(ConnectionId connection) { connections_.erase(connection); }
  // Nothing if the call has failed.
  void on_reply(Instant now, std::optional<ForumReply> reply);
  // Call it a few times a second. `news` is control's sum of the revisions of this relay's sheets.
  void keep_house(Instant now, std::uint64_t news);
  // Returns when to call it again if no input comes first.
  Instant poll(Instant now);

  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] const PostQueue& queue() const { return queue_; }

 private:
  struct Connection {
    TokenBucket allowance{20, 60};
    std::optional<std::uint64_t> browser;  // its first word for that holds
    std::vector<wire::TextKey> wanted;
  };
  struct Lecture {
    Sheet sheet;
    std::vector<ConnectionId> untold;  // in this round
    Instant round_at = kLongAgo;
    Instant next_round_at = kLongAgo;
    Duration interval{};
    std::int64_t quick_repeats = 0;
  };
  struct Owed {
    LectureId lecture{};
    ConnectionId connection{};
    std::optional<wire::ForumReceipt> receipt;  // or else the texts that it wants
  };

  void take_post(Instant now, ConnectionId connection, StudentPost post);
  void take_sheet(Instant now, LectureId id, Sheet sheet);
  void owe(const Owed& owed);
  void pay(Instant now, const Owed& owed);
  // False if nothing is due.
  bool send_next(Instant now);
  Instant send_what_fits(Instant now);
  Instant call_if_due(Instant now);

  Host& host_;
  bool has_control_;
  std::unordered_map<ConnectionId, Connection> connections_;  // those that have spoken
  PostQueue queue_;
  std::optional<std::size_t> posts_in_call_;
  bool is_behind_ = false;  // control has a newer sheet
  Instant next_call_at_ = kLongAgo;
  std::map<LectureId, Lecture> lectures_;  // those that have a sheet
  std::deque<Owed> owed_;
  // So that no round of the loop is held up for long.
  TokenBucket pace_{20'000, 160};
  Instant due_at_ = kNever;
  Counts counts_;
};

}  // namespace holdfast::inline core
