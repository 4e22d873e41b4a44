#include "service/control_server/forum_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/control_server/requests.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;
using enum Topic::State;
using Order = ForumTables::Order;

constexpr std::array kStateNames{"waiting", "approved", "answered", "dismissed", "draft",
                                 "open",    "closed",   "shared",   "removed"};
constexpr std::array<std::pair<Topic::State, Order>, 4> kQuestionLists{{{kWaiting, Order::kOldest},
                                                                        {kApproved, Order::kMostVoted},
                                                                        {kAnswered, Order::kNewest},
                                                                        {kDismissed, Order::kNewest}}};
constexpr std::size_t kQuestionsInAList = 200;
constexpr std::size_t kMaxChoiceCharacters = 100;

// After the first slash.
std::vector<std::string> words_of(std::string_view path) {
  std::vector<std::string> words;
  for (const auto word : path | std::views::drop(1) | std::views::split('/'))
    words.emplace_back(word.begin(), word.end());
  return words;
}

std::string text_of(TopicId id) {
  return format_lecture_id(LectureId{raw(id)});
}

std::string named(const std::string& student) {
  return is_of_shared_link(student) ? "" : student;
}

const char* link_of(bool is_shared) {
  return is_shared ? "shared" : "personal";
}

std::string line_of(const std::string& name, const ordered_json& value, std::size_t most) {
  if (!value.is_string() || fault_of_text(value.get<std::string>(), most) != PostOutcome::kPending)
    throw std::invalid_argument(fmt::format("{}: must be one line of 1 to {} characters", name, most));
  return value;
}

// Without the mark, Excel does not take it for UTF-8.
HttpResponse csv_response(std::string_view columns, const std::string& rows) {
  return {.content_type = "text/csv; charset=utf-8", .body = fmt::format("\ufeff{}\r\n{}", columns, rows)};
}

class ForumExchange {
 public:
  ForumExchange(Catalogue& catalogue, const CampusView& view, const HttpRequest& request)
      : view_(view),
        request_(request),
        words_(words_of(request.path())),
        tables_(catalogue.forums(view.now)) {
    const auto found = catalogue.find(LectureId{parse_hex_id(words_.at(1)).value_or(0)});
    if (!found) throw ApiRefusal(404, "no such lecture was booked");
    lecture_ = *found;
    if (lecture_.until < view.now - catalogue.students().forum_period())
      throw ApiRefusal(404, "that lecture's questions and polls have expired");
  }

  HttpResponse answer() {
    std::string route = request_.method + ' ';
    for (std::size_t at = 3; at < words_.size(); ++at) route += '/' + (at == 4 ? "*" : words_[at]);
    if (route == "GET ") return overview();
    if (route == "GET /questions.csv") return questions_csv();
    if (route == "GET /polls.csv") return polls_csv();
    if (route == "GET /answers.csv") return answers_csv();
    if (route == "POST /polls") return add_poll();
    if (route == "POST /polls/*/open") return change_poll(find(true), kOpen);
    if (route == "POST /polls/*/close") return change_poll(find(true), kClosed);
    if (route == "POST /polls/*/share") return change_poll(find(true), kShared);
    if (route == "POST /polls/*/remove") return change_poll(find(true), kRemoved);
    if (route == "POST /questions/*/approve") return change_question(kApproved);
    if (route == "POST /questions/*/answer") return change_question(kAnswered);
    if (route == "POST /questions/*/dismiss") return change_question(kDismissed);
    throw ApiRefusal(404, "no such page");
  }

 private:
  Topic find(bool is_poll) {
    std::optional<Topic> topic = tables_.find(lecture_.id, TopicId{parse_hex_id(words_.at(4)).value_or(0)});
    if (!topic || topic->is_poll() != is_poll)
      throw ApiRefusal(404, is_poll ? "that lecture has no such poll" : "that lecture has no such question");
    return *std::move(topic);
  }

  [[nodiscard]] const char* state_of(const Topic& topic) const {
    return kStateNames.at(raw(topic.state == kOpen && lecture_.is_over(view_.now) ? kClosed : topic.state));
  }

  [[nodiscard]] ordered_json describe_poll(const CountedTopic& poll) const {
    return {{"poll", text_of(poll.id)},
            {"state", state_of(poll)},
            {"text", poll.text},
            {"choices", poll.choices},
            {"counts", poll.counts},
            {"answers", std::reduce(poll.counts.begin(), poll.counts.end())},
            {"shared_link_answers", poll.by_shared_links}};
  }

  [[nodiscard]] ordered_json describe_question(const CountedTopic& question) const {
    return {{"question", text_of(question.id)},
            {"state", state_of(question)},
            {"text", question.text},
            {"asked", format_time(question.made_at)},
            {"student", named(question.student)},
            {"name", question.name},
            {"votes", question.counts.front()},
            {"shared_link_votes", question.by_shared_links}};
  }

  HttpResponse overview() {
    const std::uint64_t revision = tables_.revision(lecture_.id);
    // A lecture's end closes its poll.
    if (request_.query("since") == std::to_string(revision) && !lecture_.is_over(view_.now))
      return {.status = 204};
    ordered_json body{{"revision", revision},
                      {"counts", ordered_json::object()},
                      {"questions", ordered_json::array()},
                      {"polls", ordered_json::array()}};
    std::map<Topic::State, std::size_t> counts = tables_.count(lecture_.id);
    for (const auto& [state, order] : kQuestionLists) {
      body["counts"][kStateNames.at(raw(state))] = counts[state];
      for (const CountedTopic& question : tables_.questions(lecture_.id, state, order, kQuestionsInAList))
        body["questions"].push_back(describe_question(question));
    }
    for (const CountedTopic& poll : tables_.polls(lecture_.id)) {
      if (poll.state != kRemoved) body["polls"].push_back(describe_poll(poll));
    }
    return api_response(body);
  }

  HttpResponse change_question(Topic::State state) {
    const Topic question = find(false);
    tables_.set_state(lecture_.id, question, state);
    return api_response({{"question", text_of(question.id)}, {"state", kStateNames.at(raw(state))}});
  }

  HttpResponse add_poll() {
    constexpr std::array<std::string_view, 3> kFields{"text", "choices", "open"};
    if (request_.body.size() > std::size_t{16} << 10) throw ApiRefusal(413, "the body is over 16 KiB");
    ordered_json body = parse_object(request_.body, kFields);
    std::string text = line_of("text", body["text"], wire::kMaxForumCharacters);
    if (!body["choices"].is_array() || body["choices"].size() < 2 ||
        body["choices"].size() > wire::kMaxChoices)
      throw std::invalid_argument("choices: must be a list of 2 to 10 texts");
    std::vector<std::string> choices;
    for (const ordered_json& choice : body["choices"])
      choices.push_back(line_of("each choice", choice, kMaxChoiceCharacters));
    if (!body["open"].is_null() && !body["open"].is_boolean())
      throw std::invalid_argument("open: must be true or false");
    if (lecture_.is_over(view_.now)) throw ApiRefusal(409, "that lecture has ended");
    if (tables_.polls(lecture_.id).size() >= kMaxPollsOfALecture)
      throw ApiRefusal(409, fmt::format("that lecture has had {} polls already", kMaxPollsOfALecture));
    const Topic poll = tables_.add_poll(lecture_.id, std::move(text), std::move(choices));
    return change_poll(poll, body["open"] == true ? kOpen : kDraft);
  }

  HttpResponse change_poll(const Topic& poll, Topic::State state) {
    if (poll.state == kRemoved && state != kRemoved) throw ApiRefusal(409, "that poll has been removed");
    if (poll.state == kDraft && (state == kClosed || state == kShared))
      throw ApiRefusal(409, "that poll has not been opened");
    if (state == kOpen && (lecture_.is_over(view_.now) || !view_.bulletin->lectures.contains(lecture_.id)))
      throw ApiRefusal(409, "that lecture is not open");
    tables_.set_state(lecture_.id, poll, state);
    const std::vector<CountedTopic> polls = tables_.polls(lecture_.id);
    return api_response(describe_poll(*std::ranges::find(polls, poll.id, &Topic::id)));
  }

  HttpResponse questions_csv() {
    std::string rows;
    for (const auto& [state, order] : kQuestionLists) {
      for (const CountedTopic& each : tables_.questions(lecture_.id, state, order, INT32_MAX)) {
        rows += fmt::format("{},{},{},{},{},{},{},{}\r\n", format_time(each.made_at), state_of(each),
                            csv_text(each.text), each.counts.front(), each.by_shared_links,
                            link_of(is_of_shared_link(each.student)), csv_text(named(each.student)),
                            csv_text(each.name));
      }
    }
    return csv_response("asked,state,question,votes,shared_link_votes,link,student,name", rows);
  }

  std::vector<CountedTopic> asked_polls() {
    std::vector<CountedTopic> polls = tables_.polls(lecture_.id);
    std::erase_if(polls, [](const Topic& poll) { return poll.shown_in == 0 || poll.state == kRemoved; });
    return polls;
  }

  HttpResponse polls_csv() {
    std::string rows;
    for (std::size_t number = 0; const CountedTopic& poll : asked_polls()) {
      ++number;
      for (std::size_t at = 0; at < poll.choices.size(); ++at) {
        rows += fmt::format("{},{},{},{},{}\r\n", number, csv_text(poll.text), at + 1,
                            csv_text(poll.choices[at]), poll.counts[at]);
      }
    }
    return csv_response("poll,question,choice,answer,count", rows);
  }

  // With names it would be a list of who attended.
  HttpResponse answers_csv() {
    std::string rows;
    for (std::size_t number = 0; const CountedTopic& poll : asked_polls()) {
      ++number;
      for (const StoredVote& vote : tables_.votes(lecture_.id, poll.id, view_.bulletin->takes_attendance)) {
        rows += fmt::format("{},{},{},{},{},{},{}\r\n", number, vote.choice + 1,
                            csv_text(poll.choices.at(vote.choice)), format_time(vote.made_at),
                            link_of(vote.is_of_shared_link), csv_text(vote.student), csv_text(vote.name));
      }
    }
    return csv_response("poll,choice,answer,answered,link,student,name", rows);
  }

  const CampusView& view_;
  const HttpRequest& request_;
  std::vector<std::string> words_;
  ForumTables tables_;
  BookedLecture lecture_;
};

}  // namespace

bool is_about_forum(const HttpRequest& request) {
  const std::vector<std::string> words = words_of(request.path());
  return words.size() >= 3 && words[0] == "lectures" && words[2] == "forum";
}

HttpResponse route_forum(Catalogue& catalogue, const CampusView& view, const HttpRequest& request) {
  return ForumExchange(catalogue, view, request).answer();
}

}  // namespace holdfast::inline service
