#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "core/forum/forum_terms.h"

namespace holdfast::inline core {

// A viewer's part in the forum, beside its core and like it with no I/O. It sends nothing until the student
// posts or a sheet comes. A post is repeated, to whichever relay serves the viewer, until it has a receipt.
class ViewerForum {
 public:
  struct Seat {
    ConnectionId connection{};  // none while no relay serves it
    Duration shift{};           // by which it watches late
  };

  // `post.late` is its age, if it is from before a reload.
  void post(Instant now, wire::ForumPost post);
  void on_message(Instant now, ByteView message);
  [[nodiscard]] Instant deadline() const { return deadline_; }
  // At the deadline. Gives what to send on the seat's connection.
  std::optional<wire::Writer> poll(Instant now, const Seat& seat);

  // One for each post, once it is stored or refused.
  std::vector<wire::ForumReceipt> take_receipts() { return std::exchange(receipts_, {}); }
  // If it has changed. It is as late as the picture, and has only the topics whose texts have come.
  std::optional<Sheet> take_sheet();

 private:
  // Ever more slowly, unless the viewer has changed relays.
  class Repeats {
   public:
    bool try_now(Instant now, ConnectionId connection, int quick_tries = 0);

   private:
    ConnectionId connection_{};
    Instant due_at_ = kLongAgo;
    int tries_ = 0;
  };
  struct Pending {
    wire::ForumPost post;
    Instant made_at;
    Repeats repeats;
  };
  struct Arrival {
    wire::ForumSheet head;
    Instant at;
  };

  void take(Instant now, const wire::ForumReceipt& receipt);
  void take(Instant now, const wire::ForumSheet& head);
  void take(Instant now, const wire::ForumTexts& texts);
  void show_what_is_due(Instant now, Duration shift);
  [[nodiscard]] std::vector<wire::TextKey> lacking() const;
  std::optional<wire::Writer> next_message(Instant now, const Seat& seat);
  void wake(Instant now);

  std::vector<Pending> pending_;
  std::vector<wire::ForumReceipt> receipts_;
  std::deque<Arrival> sheets_;  // the first is shown
  std::map<wire::TextKey, std::string> texts_;
  Repeats requests_;
  bool has_news_ = false;
  Instant sent_at_ = kLongAgo;
  Instant deadline_ = kNever;
};

}  // namespace holdfast::inline core
