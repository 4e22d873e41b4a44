#pragma once

#include <map>

#include "core/wire/forum.h"

// What viewers, relays and control share of a forum. journal/questions-and-polls.md has the design.
namespace holdfast::inline core {

using wire::PostOutcome;
using wire::TopicId;

// Of one student, that have no receipt yet.
inline constexpr std::size_t kMostPendingPosts = 48;

struct Sheet {
  wire::ForumSheet head;
  std::map<wire::TextKey, std::string> texts;
};

// The poll's come first.
std::vector<wire::TextKey> texts_named_by(const wire::ForumSheet& head);

// A post as a relay passes it on.
struct StudentPost {
  LectureId lecture{};
  std::string student;
  std::vector<std::uint64_t> revocation_ids;  // of its ticket
  wire::ForumPost post;

  // What it costs control to store, in votes.
  [[nodiscard]] std::size_t weight() const { return post.is_question() ? 20 : 1; }
};

// Of one call, and of one transaction. Either then takes a few tenths of a second.
inline constexpr std::size_t kMostWeightAtOnce = 5000;

// Stands for whoever uses a shared link in that browser. No student's id begins with a space.
std::string student_at(std::uint64_t browser);
inline bool is_of_shared_link(std::string_view student) {
  return student.starts_with(' ');
}

// kPending if it is one line of UTF-8 with up to so many characters, and not only spaces.
PostOutcome fault_of_text(std::string_view text, std::size_t most_characters = wire::kMaxForumCharacters);

}  // namespace holdfast::inline core
