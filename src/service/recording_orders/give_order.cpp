#include "service/recording_orders/give_order.h"

#include <regex>

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/fetch/admin_call.h"
#include "service/recording_note/recording_note.h"

namespace holdfast::inline service {
namespace {

using Kind = RecordingOrder::Kind;
using Answers = std::map<std::string, std::string>;

// One that is down must leave time for the others.
constexpr Duration kQuestionAwaited = 3s;
// For a copy of release 0.7.0, a recorder reads the whole archive.
constexpr Duration kWorkAwaited = 25s;
// They are given to the copy's maker as arguments.
constexpr std::size_t kMostCuts = 1000;

class Recorders {
 public:
  Recorders(std::map<std::string, std::string> addresses, const ServerSettings& settings)
      : addresses_(std::move(addresses)), settings_(settings) {}

  // Asks all, or only that one. One that fails is not asked again.
  Answers ask(const std::string& path, Duration timeout, const std::string& body = "",
              const std::string& only = "") {
    Answers answers;
    HttpCalls calls(addresses_.size());
    int awaited = 0;
    for (const auto& [name, address] : addresses_) {
      if (failures.contains(name) || (!only.empty() && name != only)) continue;
      Call call =
          AdminPort(address, settings_.admin_token).call(path, archive_proof(settings_.fleet_secret), body);
      call.timeout = timeout;
      ++awaited;
      calls.start(std::move(call), [&, asked = name](tl::expected<Reply, std::string> reply) {
        --awaited;
        if (reply && reply->status == 200) {
          answers[asked] = std::move(reply->body);
        } else {
          failures[asked] = !reply                 ? reply.error()
                            : reply->status == 404 ? "it is of an earlier release"
                                                   : first_line_of(*reply);
        }
      });
    }
    while (awaited > 0) calls.run(timeout);
    return answers;
  }

  Answers failures;

 private:
  std::map<std::string, std::string> addresses_;
  const ServerSettings& settings_;
};

struct Holder {
  std::string name;
  RecordingNote note;
};

// Never less than was asked for. Nothing if no recorder that has the recording answers.
Cuts find_cuts(Recorders& recorders, std::vector<Holder> holders, const RecordingOrder& order) {
  // Students' pages play the longest copy.
  std::ranges::sort(holders, std::greater(), [](const Holder& each) { return each.note.seconds; });
  const std::string path = "/archives/cuts?lecture=" + format_lecture_id(order.lecture) +
                           "&from=" + std::to_string(order.from.count()) +
                           "&until=" + std::to_string(order.until.count());
  std::optional<std::chrono::seconds> longest;
  bool is_unsure = false;
  for (const auto& [name, note] : holders) {
    const bool is_alone = !order.goes_anyway && !recorders.failures.empty() && note.recorders.size() > 1;
    const std::string answer =
        recorders.ask(path + (is_alone ? "&alone=1" : ""), kWorkAwaited, "", name)[name];
    is_unsure = is_unsure || answer == "unsure";
    if (answer.empty() || answer == "unsure") continue;
    const auto length =
        std::chrono::ceil<std::chrono::seconds>(Duration(std::strtoll(answer.c_str(), nullptr, 10)));
    const bool has_all = note.has_ended && !note.lacks_end && !note.is_damaged();
    if (order.from < length && (order.until <= length || has_all))
      return read_orders(answer.substr(answer.find('\n') + 1))[order.lecture].cuts;
    longest = std::max(longest.value_or(length), length);
  }
  if (is_unsure) {
    throw UnsureTimes(
        "nothing is cut, since " + recorders.failures.begin()->first +
        " does not answer, and the others may have missed a part, which would move their times. Hide the "
        "recording until it is back. Or find the span again in a player that you open now, and cut anyway");
  }
  if (!longest) return {};
  throw std::invalid_argument("nothing is cut, since the recorders that answer have only " +
                              std::to_string(longest->count()) + " s of that recording");
}

}  // namespace

Duration parse_played_time(std::string_view text) {
  static const std::regex form(
      R"((?:(?:(\d{1,2}):)?(\d{1,4}):(?=[0-5]\d(?:\.|$)))?(\d{1,6}(?:\.\d{0,20})?))");
  const std::string whole(text.substr(0, 40));
  std::smatch parts;
  if (!std::regex_match(whole, parts, form))
    throw std::invalid_argument("a time in a recording is written as 90, 1:30 or 0:01:30.5");
  const auto number = [&](int part) { return std::strtod(parts[part].str().c_str(), nullptr); };
  return from_seconds((number(1) * 3600) + (number(2) * 60) + number(3));
}

OrderOutcome give_order(const std::map<std::string, std::string>& addresses, const ServerSettings& settings,
                        const RecordingOrder& order) {
  if (order.kind == Kind::kCut && order.until <= order.from)
    throw std::invalid_argument("a cut must end after it begins");
  Recorders recorders(addresses, settings);
  const std::string query = "?lecture=" + format_lecture_id(order.lecture);
  RecordingOrders orders;
  std::uint64_t life = 0;
  bool is_known = false;
  std::vector<Holder> holders;
  for (const auto& [name, answer] : recorders.ask("/archives/note" + query, kQuestionAwaited)) {
    const RecordingNote note = read_notes(answer).at(0);
    orders.merge(note.orders);
    life = std::max({life, note.life, orders.life});
    is_known = is_known || (note.lecture == order.lecture && !note.is_deleted);
    if (note.bytes > 0 || note.copy != 0) holders.push_back({name, note});
  }
  const bool is_restore = order.kind == Kind::kRestore;
  if (!is_known && !is_restore && recorders.failures.empty())
    throw NoSuchRecording("no recorder has a recording of that lecture");
  if (order.kind == Kind::kCut) {
    if (orders.cuts.size() >= kMostCuts) throw std::invalid_argument("that recording has 1000 cuts already");
    Cuts cuts = find_cuts(recorders, std::move(holders), order);
    if (cuts.empty() && recorders.failures.empty())
      throw NoSuchRecording("that recording has nothing to play yet");
    if (cuts.empty()) return {.waiting = recorders.failures};
    orders.cuts.merge(cuts);
  }
  const std::uint64_t stamp = life_after(std::max(orders.hidden_at, orders.shown_at));
  if (order.kind == Kind::kHide) orders.hidden_at = stamp;
  if (order.kind == Kind::kShow) orders.shown_at = stamp;
  if (is_restore) orders.merge({.life = life_after(life)});
  OrderOutcome outcome{.given = {{order.lecture, orders}}};
  for (const auto& [name, answer] :
       recorders.ask("/archives/obey", kWorkAwaited, write_orders(outcome.given)))
    outcome.confirmed.push_back(name);
  outcome.waiting = recorders.failures;
  return outcome;
}

}  // namespace holdfast::inline service
