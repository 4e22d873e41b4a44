#pragma once

#include <deque>
#include <tuple>

#include "core/forum/forum_terms.h"

namespace holdfast::inline core {

// The posts that a relay holds until control has answered for them. Each is held once, however often and on
// however many connections it comes.
class PostQueue {
 public:
  struct Answered {
    LectureId lecture{};
    std::vector<ConnectionId> connections;
  };

  // False if there is no room. Its viewer will send it again.
  bool add(Instant now, ConnectionId connection, StudentPost post);
  // The oldest, as many as one call may have. They stay until they are popped.
  [[nodiscard]] std::vector<StudentPost> batch(Instant now) const;
  Answered pop();

  [[nodiscard]] std::size_t size() const { return order_.size(); }
  [[nodiscard]] Duration longest_wait(Instant now) const {
    return order_.empty() ? Duration{} : now - order_.front()->second.came_at;
  }

 private:
  struct Held {
    StudentPost post;
    Instant came_at;
    std::vector<ConnectionId> connections;
  };
  using Posts = std::map<std::tuple<LectureId, std::string, TopicId, bool>, Held>;

  Posts posts_;
  std::deque<Posts::iterator> order_;
  std::size_t bytes_ = 0;
};

}  // namespace holdfast::inline core
