#pragma once

#include <span>

#include "control/store/database.h"
#include "control/timetable/booking.h"
#include "core/forum/forum_terms.h"

namespace holdfast::inline control {

inline constexpr std::size_t kMaxQuestionsOfALecture = 20'000;
inline constexpr std::size_t kMaxQuestionsOfAStudent = 50;
inline constexpr std::size_t kMaxQuestionsInAMinute = 5;
inline constexpr std::size_t kMaxPollsOfALecture = 200;

// A question or a poll.
struct Topic {
  // They are stored as numbers. A question has one of the first four.
  enum class State : std::uint8_t {
    kWaiting,
    kApproved,
    kAnswered,
    kDismissed,
    kDraft,
    kOpen,
    kClosed,
    kShared,
    kRemoved
  };

  TopicId id{};
  State state{};
  std::string student;  // who has asked it
  std::string text;
  std::vector<std::string> choices;
  sys_seconds made_at;
  sys_seconds closed_at;
  std::uint64_t shown_in = 0;    // the revision that last put it before the class
  std::uint64_t changed_in = 0;  // likewise

  [[nodiscard]] bool is_poll() const { return state >= State::kDraft; }
};

struct CountedTopic : Topic {
  std::string name;                   // of its student
  std::vector<std::uint32_t> counts;  // of each choice, or of a question's upvotes
  std::uint32_t by_shared_links = 0;  // of them all
};

struct StoredVote {
  bool is_of_shared_link = false;
  std::string student;
  std::string name;
  std::uint32_t choice = 0;
  sys_seconds made_at;
};

// The questions, polls and votes of every lecture. A vote's row is never changed, and its tally rises in the
// transaction that adds it, so each is counted once. Call the methods that write within a transaction.
class ForumTables {
 public:
  enum class Order : std::uint8_t { kOldest, kNewest, kMostVoted, kLastShown };

  ForumTables(Database& database, sys_seconds now) : database_(database), now_(now) {}

  void create();

  // Gives a receipt for each. A vote that is stored with attendance off is never given out with its student.
  std::vector<wire::ForumReceipt> take_posts(std::span<const StudentPost> posts,
                                             bool takes_attendance = false);
  // As a draft.
  Topic add_poll(LectureId lecture, std::string text, std::vector<std::string> choices);
  // A poll that opens closes any other.
  void set_state(LectureId lecture, Topic topic, Topic::State state);
  // As Catalogue::take_rows().
  void take_rows(const std::vector<Database::Row>& topics, const std::vector<Database::Row>& votes);
  // Of lectures that ended before that time. As StudentTables::forget_expired(), it needs no transaction.
  bool forget_before(sys_seconds time, const std::function<bool()>& goes_on);

  // It rises with every change, and through a restore. Zero for a lecture with no topic.
  [[nodiscard]] std::uint64_t revision(LectureId lecture);
  // Of all lectures that may be open, and whose classes have been shown a topic.
  [[nodiscard]] std::map<LectureId, std::uint64_t> shown_revisions();
  [[nodiscard]] Sheet sheet(LectureId lecture);
  [[nodiscard]] std::optional<Topic> find(LectureId lecture, TopicId id);
  [[nodiscard]] std::map<Topic::State, std::size_t> count(LectureId lecture);
  [[nodiscard]] std::vector<CountedTopic> questions(LectureId lecture, Topic::State state, Order order,
                                                    std::size_t most);
  // Oldest first, and those that are removed too.
  [[nodiscard]] std::vector<CountedTopic> polls(LectureId lecture);
  // Those with no student come first, and in no order that could tell of one.
  [[nodiscard]] std::vector<StoredVote> votes(LectureId lecture, TopicId topic, bool with_names = false);

 private:
  using Key = std::pair<LectureId, TopicId>;
  using Choices = std::map<std::string, std::uint32_t>;  // by student

  PostOutcome take_question(const StudentPost& post, std::size_t& in_lecture);
  // Gives what is stored for each of their students.
  Choices take_votes(const Key& key, const Topic& topic, const std::vector<const StudentPost*>& posts,
                     bool are_named);
  // Gives the lecture, topic, student and choice of those that are new.
  std::vector<Database::Row> store_votes(std::vector<Database::Row> rows);
  // The topic's row, and those of these votes, as they are.
  void write_again(const Key& key, const Choices& votes);
  void store(LectureId lecture, const Topic& topic);
  std::uint64_t revise(LectureId lecture, bool is_shown = false);

  Database& database_;
  sys_seconds now_;
  std::set<LectureId> changed_;  // by the posts so far
};

}  // namespace holdfast::inline control
