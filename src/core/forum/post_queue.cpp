#include "core/forum/post_queue.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// A student's own word for being late counts up to this. The relay's counts in full.
constexpr Duration kMostLateness = 30s;
constexpr std::size_t kMostBytes = std::size_t{32} << 20;
constexpr std::size_t kMostConnectionsOfAPost = 4;

std::size_t bytes_of(const StudentPost& post) {
  constexpr std::size_t kOwnBytes = 320;
  return kOwnBytes + 2 * post.student.size() + post.post.text.size();
}

}  // namespace

bool PostQueue::add(Instant now, ConnectionId connection, StudentPost post) {
  const Posts::key_type key{post.lecture, post.student, post.post.topic, post.post.is_question()};
  if (const auto held = posts_.find(key); held != posts_.end()) {
    std::vector<ConnectionId>& connections = held->second.connections;
    std::erase(connections, connection);
    if (connections.size() == kMostConnectionsOfAPost) connections.erase(connections.begin());
    connections.push_back(connection);
    return true;
  }
  const auto own = std::distance(posts_.lower_bound({post.lecture, post.student, TopicId{}, false}),
                                 posts_.upper_bound({post.lecture, post.student, TopicId{UINT64_MAX}, true}));
  if (std::cmp_greater_equal(own, kMostPendingPosts) || bytes_ + bytes_of(post) > kMostBytes) return false;
  bytes_ += bytes_of(post);
  post.post.late = std::min(post.post.late, kMostLateness);
  order_.push_back(posts_.emplace(key, Held{std::move(post), now, {connection}}).first);
  return true;
}

std::vector<StudentPost> PostQueue::batch(Instant now) const {
  std::vector<StudentPost> posts;
  std::size_t weight = 0;
  for (const Posts::iterator& each : order_) {
    weight += each->second.post.weight();
    if (weight > kMostWeightAtOnce) break;
    posts.push_back(each->second.post);
    posts.back().post.late += now - each->second.came_at;
  }
  return posts;
}

PostQueue::Answered PostQueue::pop() {
  Held held = std::move(posts_.extract(order_.front()).mapped());
  order_.pop_front();
  bytes_ -= bytes_of(held.post);
  return {held.post.lecture, std::move(held.connections)};
}

}  // namespace holdfast::inline core
