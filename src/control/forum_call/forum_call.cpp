#include "control/forum_call/forum_call.h"

#include <nlohmann/json.hpp>

namespace holdfast::inline control {
namespace {

using nlohmann::json;

constexpr std::size_t kLongestStudent = 255;
constexpr std::uint32_t kMostChoices = wire::kMaxChoices;

void require(bool holds, const char* what) {
  if (!holds) throw std::invalid_argument(std::string("a forum's call has ") + what);
}

template <typename Number>
Number number_in(const json& value, std::uint64_t most = UINT64_MAX) {
  require(value.is_number_unsigned() && value.get<std::uint64_t>() <= most, "a bad number");
  return static_cast<Number>(value.get<std::uint64_t>());
}

const json::array_t& list_in(const json& value, std::size_t most = SIZE_MAX) {
  require(value.is_array() && value.size() <= most, "a bad list");
  return value.get_ref<const json::array_t&>();
}

std::string text_of(const json& whole) {
  return whole.dump(-1, ' ', false, json::error_handler_t::replace);
}

StudentPost read_post(const json& row) {
  StudentPost post{number_in<LectureId>(row.at(0)), row.at(1).get<std::string>()};
  for (const json& id : list_in(row.at(2))) post.revocation_ids.push_back(number_in<std::uint64_t>(id));
  post.post = {.topic = number_in<TopicId>(row.at(3)),
               .choice = number_in<std::uint32_t>(row.at(4), UINT32_MAX),
               .late = std::chrono::milliseconds(number_in<std::int64_t>(row.at(5), UINT32_MAX)),
               .text = row.at(6).get<std::string>()};
  require(!post.student.empty() && post.student.size() <= kLongestStudent &&
              post.student.find('\0') == std::string::npos,
          "a bad student");
  require(!post.post.is_question() || fault_of_text(post.post.text) == PostOutcome::kPending, "a bad text");
  return post;
}

json write_sheet(LectureId lecture, const Sheet& sheet) {
  const auto& [revision, poll, shown] = sheet.head;
  json questions = json::array();
  for (const auto& [topic, votes] : shown) questions.push_back({raw(topic), votes});
  json texts = json::array();
  for (const auto& [key, text] : sheet.texts) texts.push_back({raw(key.topic), key.part, text});
  return {{"lecture", raw(lecture)},
          {"revision", revision},
          {"poll", {raw(poll.topic), poll.choices, poll.is_open, poll.counts}},
          {"questions", questions},
          {"texts", texts}};
}

Sheet read_sheet(const json& object) {
  const json& poll = object.at("poll");
  Sheet sheet;
  sheet.head.revision = number_in<std::uint64_t>(object.at("revision"), INT64_MAX);
  sheet.head.poll = {number_in<TopicId>(poll.at(0)), number_in<std::uint32_t>(poll.at(1), kMostChoices),
                     poll.at(2).get<bool>()};
  for (const json& count : list_in(poll.at(3), kMostChoices))
    sheet.head.poll.counts.push_back(number_in<std::uint32_t>(count, UINT32_MAX));
  for (const json& row : list_in(object.at("questions"), wire::ForumSheet::kMaxQuestions))
    sheet.head.questions.push_back({number_in<TopicId>(row.at(0)), number_in<std::uint32_t>(row.at(1))});
  for (const json& row : list_in(object.at("texts"), wire::kMaxTextsOfASheet)) {
    std::string text = row.at(2).get<std::string>();
    require(text.size() <= wire::kMaxForumBytes, "a text that is too long");
    sheet.texts[{number_in<TopicId>(row.at(0)), number_in<std::uint8_t>(row.at(1), kMostChoices)}] =
        std::move(text);
  }
  return sheet;
}

}  // namespace

std::string write_forum_call(const ForumCall& call) {
  json revisions = json::array();
  for (const auto& [lecture, revision] : call.revisions) revisions.push_back({raw(lecture), revision});
  json posts = json::array();
  for (const auto& [lecture, student, ids, post] : call.posts) {
    const auto late_ms = std::min<std::uint64_t>(static_cast<std::uint64_t>(post.late / 1ms), UINT32_MAX);
    posts.push_back({raw(lecture), student, ids, raw(post.topic), post.choice, late_ms, post.text});
  }
  return text_of({{"revisions", std::move(revisions)}, {"posts", std::move(posts)}});
}

ForumCall read_forum_call(std::string_view text) try {
  const json whole = json::parse(text);
  ForumCall call;
  for (const json& row : list_in(whole.at("revisions")))
    call.revisions[number_in<LectureId>(row.at(0))] = number_in<std::uint64_t>(row.at(1));
  for (const json& row : list_in(whole.at("posts"))) call.posts.push_back(read_post(row));
  return call;
} catch (const json::exception&) {
  throw std::invalid_argument("a forum's call is malformed");
}

std::string write_forum_reply(const ForumReply& reply) {
  json receipts = json::array();
  for (const auto& [topic, is_question, outcome, choice] : reply.receipts)
    receipts.push_back({raw(topic), is_question, raw(outcome), choice});
  json sheets = json::array();
  for (const auto& [lecture, sheet] : reply.sheets) sheets.push_back(write_sheet(lecture, sheet));
  return text_of({{"receipts", std::move(receipts)}, {"sheets", std::move(sheets)}});
}

ForumReply read_forum_reply(std::string_view text) try {
  const json whole = json::parse(text);
  ForumReply reply;
  for (const json& row : list_in(whole.at("receipts"))) {
    reply.receipts.push_back({number_in<TopicId>(row.at(0)), row.at(1).get<bool>(),
                              number_in<PostOutcome>(row.at(2), UINT8_MAX),
                              number_in<std::uint32_t>(row.at(3), UINT32_MAX)});
  }
  for (const json& object : list_in(whole.at("sheets")))
    reply.sheets[number_in<LectureId>(object.at("lecture"))] = read_sheet(object);
  return reply;
} catch (const json::exception&) {
  throw std::invalid_argument("the reply to a forum's call is malformed");
}

}  // namespace holdfast::inline control
