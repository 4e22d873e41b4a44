#include "control/store/forum_tables.h"

#include <algorithm>
#include <random>
#include <ranges>
#include <utility>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

using std::to_string;
using Row = Database::Row;
using enum Topic::State;

// A forum's revision is milliseconds since 1970, or one more than the last. A poll's choices are lines.
constexpr std::array kForumSchema{
    "CREATE TABLE IF NOT EXISTS forums (lecture TEXT PRIMARY KEY, revision BIGINT NOT NULL, "
    "shown_in BIGINT NOT NULL)",
    "CREATE INDEX IF NOT EXISTS shown_forums ON forums (shown_in)",
    "CREATE TABLE IF NOT EXISTS forum_topics (lecture TEXT NOT NULL, topic TEXT NOT NULL, state SMALLINT NOT "
    "NULL, student TEXT NOT NULL, words TEXT NOT NULL, choices TEXT NOT NULL, made_at BIGINT NOT NULL, "
    "closed_at BIGINT NOT NULL, shown_in BIGINT NOT NULL, changed_in BIGINT NOT NULL, "
    "PRIMARY KEY (lecture, topic))",
    "CREATE INDEX IF NOT EXISTS topics_by_state ON forum_topics (lecture, state, made_at)",
    "CREATE INDEX IF NOT EXISTS topics_by_student ON forum_topics (lecture, student, made_at)",
    "CREATE TABLE IF NOT EXISTS forum_votes (lecture TEXT NOT NULL, topic TEXT NOT NULL, student TEXT NOT "
    "NULL, choice SMALLINT NOT NULL, made_at BIGINT NOT NULL, is_named SMALLINT NOT NULL, "
    "PRIMARY KEY (lecture, topic, student))",
    "CREATE TABLE IF NOT EXISTS forum_tallies (lecture TEXT NOT NULL, topic TEXT NOT NULL, choice SMALLINT "
    "NOT NULL, votes BIGINT NOT NULL, by_shared_links BIGINT NOT NULL, PRIMARY KEY (lecture, topic, "
    "choice))"};
const std::string kTopicColumns =
    "t.topic, state, t.student, words, choices, made_at, closed_at, shown_in, changed_in";
constexpr const char* kTakeNewerTopic =
    "ON CONFLICT (lecture, topic) DO UPDATE SET state = excluded.state, closed_at = excluded.closed_at, "
    "shown_in = excluded.shown_in, changed_in = excluded.changed_in "
    "WHERE forum_topics.changed_in < excluded.changed_in";
// The news of a poll's close takes so long to reach everyone.
constexpr std::chrono::seconds kCloseTravels{5};
// The rest of a sheet is for those last approved, which could otherwise get no vote.
constexpr std::size_t kMostVotedOnASheet = 20;
constexpr std::size_t kRowsInAStep = 2000;

std::string text_of(sys_seconds time) {
  return to_string(time.time_since_epoch().count());
}

std::string text_of(LectureId id) {
  return format_lecture_id(id);
}

std::string text_of(TopicId id) {
  return format_lecture_id(LectureId{raw(id)});
}

template <typename Id>
Id id_of(const std::string& text) {
  return Id{parse_hex_id(text).value_or(0)};
}

template <typename Number = std::uint64_t>
Number number_of(const std::string& text) {
  return static_cast<Number>(std::strtoull(text.c_str(), nullptr, 10));
}

sys_seconds time_of(const std::string& text) {
  return sys_seconds(std::chrono::seconds(number_of<std::int64_t>(text)));
}

Topic topic_of(const Row& row) {
  Topic topic{.id = id_of<TopicId>(row[0]),
              .state = number_of<Topic::State>(row[1]),
              .student = row[2],
              .text = row[3],
              .made_at = time_of(row[5]),
              .closed_at = time_of(row[6]),
              .shown_in = number_of(row[7]),
              .changed_in = number_of(row[8])};
  for (const auto line : std::views::split(row[4], '\n'))
    topic.choices.emplace_back(line.begin(), line.end());
  return topic;
}

PostOutcome fault_of_vote(sys_seconds now, const Topic& topic, const wire::ForumPost& vote) {
  if (topic.shown_in == 0 || vote.choice >= std::max<std::size_t>(topic.choices.size(), 1))
    return PostOutcome::kUnknown;
  const bool is_in_time = topic.state == kOpen || now - vote.late <= topic.closed_at + kCloseTravels;
  return !topic.is_poll() || is_in_time ? PostOutcome::kPending : PostOutcome::kClosed;
}

const char* clause_of(ForumTables::Order order) {
  constexpr std::array kClauses{"made_at, t.topic", "changed_in DESC", "COALESCE(votes, 0) DESC, shown_in",
                                "shown_in DESC"};
  return kClauses.at(raw(order));
}

}  // namespace

void ForumTables::create() {
  for (const char* statement : kForumSchema) database_.run(statement, {});
}

std::uint64_t ForumTables::revise(LectureId lecture, bool is_shown) {
  const std::string now_ms = to_string(now_.time_since_epoch() / 1ms);
  const auto rows = database_.insert(
      "forums", {{text_of(lecture), now_ms, is_shown ? now_ms : "0"}},
      "ON CONFLICT (lecture) DO UPDATE SET revision = CASE WHEN forums.revision < excluded.revision THEN "
      "excluded.revision ELSE forums.revision + 1 END, shown_in = CASE WHEN forums.shown_in < "
      "excluded.shown_in THEN excluded.shown_in ELSE forums.shown_in END RETURNING revision");
  return number_of(rows.at(0).at(0));
}

void ForumTables::store(LectureId lecture, const Topic& topic) {
  std::string choices;
  for (const std::string& choice : topic.choices) choices += (choices.empty() ? "" : "\n") + choice;
  database_.insert("forum_topics",
                   {{text_of(lecture), text_of(topic.id), to_string(raw(topic.state)), topic.student,
                     topic.text, choices, text_of(topic.made_at), text_of(topic.closed_at),
                     to_string(topic.shown_in), to_string(topic.changed_in)}},
                   kTakeNewerTopic);
}

// A repeat is confirmed once a keeper has the rows that it wrote. Its first try may have been just before
// control restarted, and is then in no log of this process.
void ForumTables::write_again(const Key& key, const Choices& votes) {
  const Row place{text_of(key.first), text_of(key.second)};
  database_.run("UPDATE forum_topics SET state = state WHERE lecture = $1 AND topic = $2", place);
  std::vector<Row> rows;
  for (const auto& [student, choice] : votes) rows.push_back({place[0], place[1], student, "0", "0", "0"});
  database_.insert("forum_votes", std::move(rows),
                   "ON CONFLICT (lecture, topic, student) DO UPDATE SET choice = forum_votes.choice");
}

PostOutcome ForumTables::take_question(const StudentPost& post, std::size_t& in_lecture) {
  if (const std::optional<Topic> known = find(post.lecture, post.post.topic)) {
    if (known->student != post.student) return PostOutcome::kUnknown;
    write_again({post.lecture, known->id}, {});
    return PostOutcome::kStored;
  }
  const auto own = database_.run("SELECT made_at FROM forum_topics WHERE lecture = $1 AND student = $2",
                                 {text_of(post.lecture), post.student});
  if (own.size() >= kMaxQuestionsOfAStudent) return PostOutcome::kTooMany;
  // By when it was asked, so that an outage does not make a student seem hasty.
  const auto made_at = std::chrono::ceil<std::chrono::seconds>(now_ - post.post.late);
  const auto is_near = [&](const Row& row) { return time_of(row[0]) > made_at - 1min; };
  if (std::cmp_greater_equal(std::ranges::count_if(own, is_near), kMaxQuestionsInAMinute))
    return PostOutcome::kTooFast;
  if (in_lecture >= kMaxQuestionsOfALecture) return PostOutcome::kFull;
  ++in_lecture;
  store(post.lecture,
        {.id = post.post.topic, .student = post.student, .text = post.post.text, .made_at = made_at});
  changed_.insert(post.lecture);
  return PostOutcome::kStored;
}

std::vector<Row> ForumTables::store_votes(std::vector<Row> rows) {
  std::vector<Row> added = database_.insert(
      "forum_votes", std::move(rows), "ON CONFLICT DO NOTHING RETURNING lecture, topic, student, choice");
  std::map<Row, std::pair<std::size_t, std::size_t>> sums;
  for (const Row& row : added) {
    auto& [votes, by_shared_links] = sums[{row[0], row[1], row[3]}];
    ++votes;
    if (is_of_shared_link(row[2])) ++by_shared_links;
  }
  std::vector<Row> tallies;
  for (const auto& [key, sum] : sums) {
    tallies.push_back({key[0], key[1], key[2], to_string(sum.first), to_string(sum.second)});
    changed_.insert(id_of<LectureId>(key[0]));
  }
  database_.insert(
      "forum_tallies", std::move(tallies),
      "ON CONFLICT (lecture, topic, choice) DO UPDATE SET votes = forum_tallies.votes + "
      "excluded.votes, by_shared_links = forum_tallies.by_shared_links + excluded.by_shared_links");
  return added;
}

ForumTables::Choices ForumTables::take_votes(const Key& key, const Topic& topic,
                                             const std::vector<const StudentPost*>& posts, bool are_named) {
  const Row place{text_of(key.first), text_of(key.second)};
  Choices firsts;
  for (const StudentPost* each : posts) {
    if (fault_of_vote(now_, topic, each->post) == PostOutcome::kPending)
      firsts.emplace(each->student, each->post.choice);
  }
  std::vector<Row> rows;
  for (const auto& [student, choice] : firsts)
    rows.push_back({place[0], place[1], student, to_string(choice), text_of(now_), are_named ? "1" : "0"});
  Choices stored;
  for (const Row& row : store_votes(std::move(rows))) stored[row[2]] = number_of<std::uint32_t>(row[3]);
  Row others;
  Choices repeated;
  for (const StudentPost* each : posts) {
    if (!stored.contains(each->student)) others.push_back(each->student);
  }
  for (const Row& row : database_.select_each(
           "SELECT choice FROM forum_votes WHERE lecture = $1 AND topic = $2 AND student = column1", place,
           others)) {
    if (!row[1].empty()) repeated[row[0]] = number_of<std::uint32_t>(row[1]);
  }
  if (!stored.empty() || !repeated.empty()) write_again(key, repeated);
  stored.merge(repeated);
  return stored;
}

std::vector<wire::ForumReceipt> ForumTables::take_posts(std::span<const StudentPost> posts,
                                                        bool takes_attendance) {
  std::vector<wire::ForumReceipt> receipts;
  std::map<Key, std::vector<const StudentPost*>> votes;
  std::map<LectureId, std::size_t> questions;
  for (const StudentPost& each : posts) {
    receipts.push_back({each.post.topic, each.post.is_question(), {}, each.post.choice});
    if (!each.post.is_question()) {
      votes[{each.lecture, each.post.topic}].push_back(&each);
      continue;
    }
    const auto [in_lecture, is_first] = questions.try_emplace(each.lecture);
    if (is_first) {
      for (const auto& [state, number] : count(each.lecture))
        in_lecture->second += state < kDraft ? number : 0;
    }
    receipts.back().outcome = take_question(each, in_lecture->second);
  }
  for (const auto& [key, on_topic] : votes) {
    const Topic topic = find(key.first, key.second).value_or(Topic{});
    const Choices stored = take_votes(key, topic, on_topic, takes_attendance);
    for (const StudentPost* each : on_topic) {
      wire::ForumReceipt& receipt = receipts[static_cast<std::size_t>(each - posts.data())];
      const auto found = stored.find(each->student);
      receipt.outcome = found != stored.end() ? PostOutcome::kStored : fault_of_vote(now_, topic, each->post);
      if (found != stored.end()) receipt.choice = found->second;
    }
  }
  for (const LectureId lecture : std::exchange(changed_, {})) revise(lecture);
  return receipts;
}

Topic ForumTables::add_poll(LectureId lecture, std::string text, std::vector<std::string> choices) {
  const std::uint64_t revision = revise(lecture);
  // So ids rise, and no student can have foreseen one.
  constexpr unsigned kDrawnBits = 20;
  const TopicId id{revision << kDrawnBits | std::random_device()() % (1U << kDrawnBits)};
  const Topic poll{id, kDraft, "", std::move(text), std::move(choices), now_, {}, 0, revision};
  store(lecture, poll);
  return poll;
}

void ForumTables::set_state(LectureId lecture, Topic topic, Topic::State state) {
  if (topic.state == state) return write_again({lecture, topic.id}, {});
  if (state == kOpen) {
    for (const CountedTopic& other : polls(lecture)) {
      if (other.state == kOpen) set_state(lecture, other, kClosed);
    }
  }
  const bool is_shown = state == kApproved || state == kOpen || state == kShared;
  topic.changed_in = revise(lecture, is_shown);
  if (is_shown) topic.shown_in = topic.changed_in;
  if (topic.state == kOpen) topic.closed_at = now_;
  topic.state = state;
  store(lecture, topic);
}

void ForumTables::take_rows(const std::vector<Row>& topics, const std::vector<Row>& votes) {
  struct Newest {
    sys_seconds time;
    bool is_shown = false;
  };
  std::map<LectureId, Newest> lectures;
  const auto note = [&](const Row& row, sys_seconds time, bool is_shown) {
    Newest& newest = lectures[id_of<LectureId>(row[0])];
    newest = {std::max(newest.time, time), newest.is_shown || is_shown};
  };
  for (const Row& row : topics) {
    const Topic topic = topic_of({row.begin() + 1, row.end()});
    store(id_of<LectureId>(row[0]), topic);
    note(row, std::max(topic.made_at, time_of(to_string(topic.changed_in / 1000))), topic.shown_in != 0);
  }
  // A log may have a row twice.
  std::map<Row, Row> distinct;
  for (const Row& row : votes) {
    distinct.try_emplace({row.begin(), row.begin() + 3}, row.begin(), row.begin() + 6);
    note(row, time_of(row[4]), false);
  }
  const auto rows = std::views::values(distinct);
  store_votes({rows.begin(), rows.end()});
  // Above any revision that a viewer can have. A question is dated up to a minute before its revision.
  for (const auto& [lecture, newest] : lectures)
    ForumTables(database_, newest.time + 1min).revise(lecture, newest.is_shown);
}

bool ForumTables::forget_before(sys_seconds time, const std::function<bool()>& goes_on) {
  const auto lectures = database_.run(
      "SELECT lecture FROM forums LEFT JOIN bookings ON id = lecture "
      "WHERE COALESCE(ends_at, revision / 1000) < CAST($1 AS BIGINT)",
      {text_of(time)});
  for (const Row& lecture : lectures) {
    for (const std::string table : {"forum_votes", "forum_topics"}) {
      std::string some = "DELETE FROM " + table;
      some += " WHERE lecture = $1 AND (topic, student) IN (SELECT topic, student FROM " + table;
      some += " WHERE lecture = $1 LIMIT $2) RETURNING 1";
      while (database_.run(some, {lecture[0], to_string(kRowsInAStep)}).size() == kRowsInAStep) {
        if (!goes_on()) return true;
      }
    }
    database_.run("DELETE FROM forum_tallies WHERE lecture = $1", lecture);
    database_.run("DELETE FROM forums WHERE lecture = $1", lecture);
    if (!goes_on()) break;
  }
  return !lectures.empty();
}

std::uint64_t ForumTables::revision(LectureId lecture) {
  const auto rows = database_.run("SELECT revision FROM forums WHERE lecture = $1", {text_of(lecture)});
  return rows.empty() ? 0 : number_of(rows[0][0]);
}

std::map<LectureId, std::uint64_t> ForumTables::shown_revisions() {
  std::map<LectureId, std::uint64_t> revisions;
  for (const Row& row : database_.run("SELECT lecture, revision FROM forums WHERE shown_in > $1",
                                      {to_string((now_ - kLongestLecture - 1h).time_since_epoch() / 1ms)}))
    revisions[id_of<LectureId>(row[0])] = number_of(row[1]);
  return revisions;
}

std::optional<Topic> ForumTables::find(LectureId lecture, TopicId id) {
  const auto rows =
      database_.run("SELECT " + kTopicColumns + " FROM forum_topics t WHERE lecture = $1 AND topic = $2",
                    {text_of(lecture), text_of(id)});
  return rows.empty() ? std::nullopt : std::optional(topic_of(rows[0]));
}

std::map<Topic::State, std::size_t> ForumTables::count(LectureId lecture) {
  std::map<Topic::State, std::size_t> counts;
  for (const Row& row : database_.run(
           "SELECT state, count(*) FROM forum_topics WHERE lecture = $1 GROUP BY state", {text_of(lecture)}))
    counts[number_of<Topic::State>(row[0])] = number_of(row[1]);
  return counts;
}

std::vector<CountedTopic> ForumTables::questions(LectureId lecture, Topic::State state, Order order,
                                                 std::size_t most) {
  std::vector<CountedTopic> found;
  for (const Row& row : database_.run(
           "SELECT " + kTopicColumns +
               ", name, votes, by_shared_links FROM forum_topics t LEFT JOIN students ON id = t.student "
               "LEFT JOIN forum_tallies c ON c.lecture = t.lecture AND c.topic = t.topic "
               "WHERE t.lecture = $1 AND state = $2 ORDER BY " +
               clause_of(order) + " LIMIT $3",
           {text_of(lecture), to_string(raw(state)), to_string(most)})) {
    found.push_back(
        {topic_of(row), row[9], {number_of<std::uint32_t>(row[10])}, number_of<std::uint32_t>(row[11])});
  }
  return found;
}

std::vector<CountedTopic> ForumTables::polls(LectureId lecture) {
  std::vector<CountedTopic> found;
  for (const Row& row : database_.run(
           "SELECT " + kTopicColumns +
               ", choice, votes, by_shared_links FROM forum_topics t LEFT JOIN forum_tallies c ON c.lecture "
               "= "
               "t.lecture AND c.topic = t.topic WHERE t.lecture = $1 AND state >= $2 ORDER BY t.topic",
           {text_of(lecture), to_string(raw(kDraft))})) {
    if (found.empty() || found.back().id != id_of<TopicId>(row[0])) found.push_back({topic_of(row)});
    CountedTopic& poll = found.back();
    poll.counts.resize(poll.choices.size());
    poll.counts.at(number_of(row[9])) = number_of<std::uint32_t>(row[10]);
    poll.by_shared_links += number_of<std::uint32_t>(row[11]);
  }
  return found;
}

std::vector<StoredVote> ForumTables::votes(LectureId lecture, TopicId topic, bool with_names) {
  std::vector<StoredVote> found;
  for (const Row& row : database_.run("SELECT student, name, choice, made_at, is_named FROM forum_votes "
                                      "LEFT JOIN students ON id = student WHERE lecture = $1 AND topic = $2",
                                      {text_of(lecture), text_of(topic)})) {
    const bool is_named = with_names && row[4] == "1" && !is_of_shared_link(row[0]);
    found.push_back({is_of_shared_link(row[0]), is_named ? row[0] : "", is_named ? row[1] : "",
                     number_of<std::uint32_t>(row[2]), time_of(row[3])});
  }
  std::ranges::sort(found, {}, [](const StoredVote& vote) {
    return std::tie(vote.student, vote.made_at, vote.choice, vote.is_of_shared_link);
  });
  return found;
}

// The revision is read first, so a change that comes meanwhile makes another sheet.
Sheet ForumTables::sheet(LectureId lecture) {
  Sheet sheet{{.revision = revision(lecture)}, {}};
  const std::vector<CountedTopic> all = polls(lecture);
  const auto poll = std::ranges::max_element(
      all, {}, [](const Topic& each) { return std::pair(each.state == kOpen, each.shown_in); });
  if (poll != all.end() && poll->shown_in != 0 && poll->state != kRemoved) {
    sheet.head.poll = {poll->id, static_cast<std::uint32_t>(poll->choices.size()), poll->state == kOpen};
    if (poll->state == kShared) sheet.head.poll.counts = poll->counts;
    sheet.texts[{poll->id}] = poll->text;
    for (std::uint8_t part = 0; const std::string& choice : poll->choices)
      sheet.texts[{poll->id, ++part}] = choice;
  }
  std::vector<wire::ShownQuestion>& shown = sheet.head.questions;
  for (const auto& [order, most] : {std::pair(Order::kMostVoted, kMostVotedOnASheet),
                                    std::pair(Order::kLastShown, wire::ForumSheet::kMaxQuestions)}) {
    for (const CountedTopic& question : questions(lecture, kApproved, order, most)) {
      if (shown.size() < most && sheet.texts.try_emplace({question.id}, question.text).second)
        shown.push_back({question.id, question.counts.front()});
    }
  }
  std::ranges::stable_sort(shown, std::greater<>(), &wire::ShownQuestion::votes);
  return sheet;
}

}  // namespace holdfast::inline control
