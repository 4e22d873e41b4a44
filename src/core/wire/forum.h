#pragma once

#include <compare>

#include "core/wire/message.h"

// A lecture's forum is its questions and polls. These pass between a viewer and its serving relay.
namespace holdfast::inline core::wire {

// A question or a poll.
enum class TopicId : std::uint64_t {};

inline constexpr std::size_t kMaxForumCharacters = 280;
inline constexpr std::size_t kMaxForumBytes = 4 * kMaxForumCharacters;
inline constexpr std::size_t kMaxChoices = 10;

// web/src/terms.ts lists them by position.
enum class PostOutcome : std::uint8_t {
  kPending,
  kStored,
  kClosed,
  kTooLong,
  kBadText,
  kTooFast,
  kTooMany,  // of that student's
  kFull,     // the lecture has all the questions that it may
  kRevoked,
  kUnknown,
  kNotOffered,
};

// With a text it is a question, whose id its asker draws. Without, it is a vote: an upvote of a question, or
// an answer to a poll. Only a student's first of a kind on a topic is stored, so repeats are harmless.
struct ForumPost {
  static constexpr std::uint8_t kType = 160;
  std::uint64_t browser = 0;  // stands for the student where the ticket names none
  TopicId topic{};
  std::uint32_t choice = 0;
  Duration late{};  // how long ago the student was shown what they reply to
  std::string text;

  [[nodiscard]] bool is_question() const { return !text.empty(); }

  static void fields(auto& io, auto& self) {
    io.fixed(self.browser);
    io.fixed(self.topic);
    io.number(self.choice);
    io.duration(self.late);
    io.text(self.text, kMaxForumBytes);
  }
};

struct ForumReceipt {
  static constexpr std::uint8_t kType = 161;
  TopicId topic{};
  bool is_question = false;
  PostOutcome outcome{};
  std::uint32_t choice = 0;  // that is stored, which may be an earlier one

  friend bool operator==(const ForumReceipt&, const ForumReceipt&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.topic);
    io.flags(self.is_question);
    io.number(self.outcome);
    io.number(self.choice);
  }
};

struct ShownPoll {
  TopicId topic{};  // none if there is no poll
  std::uint32_t choices = 0;
  bool is_open = false;
  std::vector<std::uint32_t> counts;  // once they are shared

  friend bool operator==(const ShownPoll&, const ShownPoll&) = default;
};

struct ShownQuestion {
  TopicId topic{};
  std::uint32_t votes = 0;

  friend bool operator==(const ShownQuestion&, const ShownQuestion&) = default;
};

// All that the class is shown, but for the texts, which never change and are fetched once.
struct ForumSheet {
  static constexpr std::uint8_t kType = 162;
  static constexpr std::size_t kMaxQuestions = 30;
  std::uint64_t revision = 0;
  ShownPoll poll;
  std::vector<ShownQuestion> questions;

  static void fields(auto& io, auto& self) {
    io.number(self.revision);
    io.fixed(self.poll.topic);
    io.number(self.poll.choices, std::uint32_t{kMaxChoices});
    io.flags(self.poll.is_open);
    io.list(self.poll.counts, kMaxChoices, [&](auto& count) { io.number(count); });
    io.list(self.questions, kMaxQuestions, [&](auto& question) {
      io.fixed(question.topic);
      io.number(question.votes);
    });
  }
};

struct TextKey {
  TopicId topic{};
  std::uint8_t part = 0;  // 0 for its own text, and from 1 for a poll's choices

  friend auto operator<=>(const TextKey&, const TextKey&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.topic);
    io.fixed(self.part);
  }
};

inline constexpr std::size_t kMaxTextsOfASheet = ForumSheet::kMaxQuestions + 1 + kMaxChoices;

struct ForumRequest {
  static constexpr std::uint8_t kType = 163;
  std::vector<TextKey> wanted;

  static void fields(auto& io, auto& self) {
    io.list(self.wanted, kMaxTextsOfASheet, [&](auto& key) { TextKey::fields(io, key); });
  }
};

// As many of those as fit.
struct ForumTexts {
  static constexpr std::uint8_t kType = 164;
  std::vector<std::pair<TextKey, std::string>> texts;

  static void fields(auto& io, auto& self) {
    io.list(self.texts, kMaxTextsOfASheet, [&](auto& each) {
      TextKey::fields(io, each.first);
      io.text(each.second, kMaxForumBytes);
    });
  }
};

}  // namespace holdfast::inline core::wire
