#include "service/recording_note/recording_note.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "core/wire/lecture_id.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr std::int64_t kLatest = std::int64_t{1} << 60;  // so that sums do not overflow

ClockBearings read_bearings(const json& note) {
  const auto span = [](const json& number) {
    if (!number.is_number_integer()) throw std::invalid_argument("a time is not a whole number");
    return Duration(std::clamp(number.get<std::int64_t>(), -kLatest, kLatest));
  };
  ClockBearings bearings;
  if (note.contains("clock_lead")) bearings.lead = span(note["clock_lead"]);
  if (note.contains("epoch_began")) {
    bearings.epoch = static_cast<std::uint32_t>(note.at("epoch").get_ref<const std::uint64_t&>());
    if (bearings.epoch != 0) bearings.epoch_began = Pause::Time(span(note["epoch_began"]));
  }
  if (note.contains("fed_until_pause"))
    bearings.fed_until_pause = note["fed_until_pause"].get_ref<const std::uint64_t&>();
  if (note.contains("fed_at_the_end")) bearings.fed_at_the_end = Pause::Time(span(note["fed_at_the_end"]));
  return bearings;
}

Pauses read_pauses(const json& list) {
  const auto time = [](const json& number) {
    return Pause::Time(Duration(std::min<std::uint64_t>(number.get_ref<const std::uint64_t&>(), kLatest)));
  };
  Pauses pauses;
  for (const json& each : list) {
    pauses[each.at("revision").get_ref<const std::uint64_t&>()] = {
        time(each.at("from")), each.contains("until") ? time(each["until"]) : Pause::kOpen,
        each.contains("through")
            ? Take{static_cast<std::uint32_t>(each["through"].get_ref<const std::uint64_t&>())}
            : Take{}};
  }
  return pauses;
}

json write_cuts(const Cuts& cuts) {
  json list = json::array();
  for (const Cut& cut : cuts) list.push_back(format_cut(cut));
  return list;
}

Cuts read_cuts(const json& list) {
  Cuts cuts;
  for (const json& cut : list) cuts.insert(parse_cut(cut.get<std::string>()));
  return cuts;
}

json write_one(const RecordingOrders& orders) {
  json written{{"life", orders.life},
               {"through", orders.through},
               {"date", orders.date.count()},
               {"hidden_at", orders.hidden_at},
               {"shown_at", orders.shown_at}};
  for (auto each = written.begin(); each != written.end();)
    each = *each == 0 ? written.erase(each) : std::next(each);
  if (orders.is_deleted) written["deleted"] = true;
  if (!orders.cuts.empty()) written["cuts"] = write_cuts(orders.cuts);
  return written;
}

std::uint64_t number_in(const json& object, const char* name) {
  return object.contains(name) ? object[name].get_ref<const std::uint64_t&>() : 0;
}

RecordingOrders read_one(const json& orders) {
  return {.life = number_in(orders, "life"),
          .is_deleted = orders.value("deleted", false),
          .through = Take{static_cast<std::uint32_t>(number_in(orders, "through"))},
          .date = Duration(std::min<std::uint64_t>(number_in(orders, "date"), kLatest)),
          .hidden_at = number_in(orders, "hidden_at"),
          .shown_at = number_in(orders, "shown_at"),
          .cuts = read_cuts(orders.value("cuts", json::array()))};
}

// To copy a deeper value could overflow the stack. A parser's callback would take quadratic time.
json parse_shallow(std::string_view text) {
  constexpr int kDeepest = 4;
  json whole = json::parse(text);
  for (std::vector<std::pair<json*, int>> left{{&whole, 0}}; !left.empty();) {
    const auto [value, depth] = left.back();
    left.pop_back();
    if (!value->is_structured()) continue;
    if (depth == kDeepest) value->clear();
    for (json& inner : *value) left.emplace_back(&inner, depth + 1);
  }
  return whole;
}

// Release 0.7.0 knew these two by the dates of its open pause.
void read_open_pause(const json& stored, RecordingNote& note) {
  Pause::Time fed = note.until + 2s;
  if (const auto told = stored.find("fed_in_a_pause"); told != stored.end() && told->is_number_integer())
    fed = std::max(fed, Pause::Time(Duration(told->get<std::int64_t>())));
  for (const auto& [revision, pause] : note.pauses) {
    if (pause.until != Pause::kOpen) continue;
    note.is_paused = !note.has_ended;
    if (pause.from <= fed) note.bearings.fed_until_pause = revision;
  }
}

}  // namespace

// The date orders what two recorders did without knowing of each other.
std::uint64_t life_after(std::uint64_t life) {
  return std::max(life + 1,
                  static_cast<std::uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms));
}

std::string format_cut(const Cut& cut) {
  return std::to_string(cut.epoch) + ':' + std::to_string(cut.from.count()) + ':' +
         std::to_string(cut.until.count());
}

Cut parse_cut(const std::string& text) {
  std::istringstream numbers(text);
  std::uint32_t epoch = 0;
  std::int64_t from = 0;
  std::int64_t until = 0;
  if (!(((numbers >> epoch).ignore() >> from).ignore() >> until) || from < 0 || until < from ||
      until > kLatest)
    throw std::invalid_argument("it is not a cut");
  return {epoch, SourceTime(from), SourceTime(until)};
}

std::string write_orders(const AllOrders& all) {
  json written = json::object();
  for (const auto& [lecture, orders] : all) written[format_lecture_id(lecture)] = write_one(orders);
  return written.dump();
}

AllOrders read_orders(std::string_view text) try {
  const json written = parse_shallow(text);
  AllOrders all;
  for (const auto& [lecture, orders] : written.get_ref<const json::object_t&>())
    all[LectureId{parse_hex_id(lecture).value_or(0)}] = read_one(orders);
  return all;
} catch (const json::exception&) {
  throw std::invalid_argument("it is not a list of orders");
}

std::string write_notes(const std::vector<RecordingNote>& notes) {
  json list = json::array();
  for (const RecordingNote& note : notes) {
    list.push_back({{"lecture", format_lecture_id(note.lecture)},
                    {"stream", note.stream},
                    {"title", note.title},
                    {"recorders", note.recorders},
                    {"from", note.from.time_since_epoch().count()},
                    {"until", note.until.time_since_epoch().count()},
                    {"ended", note.has_ended},
                    {"paused", note.is_paused},
                    {"deleted", note.is_deleted},
                    {"expired", note.has_expired},
                    {"digest", note.digest},
                    {"bytes", note.bytes},
                    {"copy", note.copy},
                    {"copy_state", note.copy_state},
                    {"seconds", note.seconds},
                    {"age", note.age / 1s},
                    {"live_until", note.live_until.time_since_epoch().count()},
                    {"began", note.began.time_since_epoch().count()},
                    {"counted_since", note.counted_since.time_since_epoch().count()},
                    {"life", note.life},
                    {"format", note.format}});
    if (note.last_picture != std::chrono::sys_seconds{})
      list.back()["last_picture"] = note.last_picture.time_since_epoch().count();
    if (note.is_unreadable) list.back()["unreadable"] = true;
    if (note.is_coding) list.back()["coding"] = true;
    if (note.orders != RecordingOrders{}) list.back()["orders"] = write_one(note.orders);
    if (!note.erased.empty()) list.back()["erased"] = write_cuts(note.erased);
    if (note.is_unjudged) list.back()["unjudged"] = true;
    if (note.agreed_until) list.back()["agreed_until"] = note.agreed_until->time_since_epoch().count();
    if (note.lacks_start) list.back()["lacks_start"] = true;
    if (note.lacks_end) list.back()["lacks_end"] = true;
    if (note.lacks_middle) list.back()["lacks_middle"] = true;
    if (note.bearings.lead) list.back()["clock_lead"] = note.bearings.lead->count();
    if (note.bearings.fed_until_pause != 0) list.back()["fed_until_pause"] = note.bearings.fed_until_pause;
    if (note.bearings.fed_at_the_end != Pause::Time{})
      list.back()["fed_at_the_end"] = note.bearings.fed_at_the_end.time_since_epoch().count();
    if (note.bearings.epoch != 0) {
      list.back()["epoch"] = note.bearings.epoch;
      list.back()["epoch_began"] = note.bearings.epoch_began.time_since_epoch().count();
    }
    if (note.sound_digest != 0) list.back()["sound_digest"] = note.sound_digest;
    if (note.has_sound_copy) list.back()["sound_copy"] = true;
    if (note.is_copy_marred) list.back()["copy_marred"] = true;
    if (note.sound_bytes != 0) list.back()["sound_bytes"] = note.sound_bytes;
    if (note.mended_digest != 0) list.back()["mended_digest"] = note.mended_digest;
    if (note.upgraded_at != std::chrono::sys_seconds{})
      list.back()["upgraded_at"] = note.upgraded_at.time_since_epoch().count();
    for (const auto& [revision, pause] : note.pauses) {
      json& written = list.back()["pauses"].emplace_back(
          json{{"revision", revision}, {"from", pause.from.time_since_epoch().count()}});
      if (pause.until != Pause::kOpen) written["until"] = pause.until.time_since_epoch().count();
      if (pause.through != Take{}) written["through"] = pause.through;
    }
  }
  return list.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::vector<RecordingNote> read_notes(std::string_view text) try {
  const json list = parse_shallow(text);
  std::vector<RecordingNote> notes;
  for (const json& each : list.get_ref<const json::array_t&>()) {
    const auto number = [&](const char* name) { return number_in(each, name); };
    const auto time = [&](const char* name) {
      return std::chrono::sys_seconds(std::chrono::seconds(static_cast<std::uint32_t>(number(name))));
    };
    RecordingNote note{.lecture = LectureId{parse_hex_id(each.value("lecture", "")).value_or(0)},
                       .stream = each.value("stream", ""),
                       .title = each.value("title", ""),
                       .from = time("from"),
                       .until = time("until"),
                       .has_ended = each.value("ended", false),
                       .is_deleted = each.value("deleted", false),
                       .has_expired = each.value("expired", false),
                       .digest = number("digest"),
                       .bytes = number("bytes"),
                       .copy = static_cast<std::uint32_t>(number("copy")),
                       .copy_state = static_cast<RecordingNote::Copy>(number("copy_state")),
                       .seconds = each.value("seconds", 0.0),
                       .age = time("age").time_since_epoch(),
                       .live_until = time("live_until"),
                       .began = time("began"),
                       .counted_since = time("counted_since"),
                       .last_picture = time("last_picture"),
                       .life = number("life"),
                       .pauses = read_pauses(each.value("pauses", json::array())),
                       .is_paused = each.value("paused", false),
                       .is_unjudged = each.value("unjudged", !each.contains("paused")),
                       .bearings = read_bearings(each),
                       .lacks_start = each.value("lacks_start", false),
                       .lacks_end = each.value("lacks_end", false),
                       .lacks_middle = each.value("lacks_middle", false),
                       .sound_digest = number("sound_digest"),
                       .sound_bytes = number("sound_bytes"),
                       .mended_digest = number("mended_digest"),
                       .has_sound_copy = each.value("sound_copy", false),
                       .is_copy_marred = each.value("copy_marred", false),
                       .upgraded_at = time("upgraded_at"),
                       .format = number("format"),
                       .orders = read_one(each.value("orders", json::object())),
                       .erased = read_cuts(each.value("erased", json::array())),
                       .is_unreadable = each.value("unreadable", false),
                       .is_coding = each.value("coding", false)};
    for (const json& recorder : each.value("recorders", json::array()))
      note.recorders.insert(static_cast<std::uint32_t>(recorder.get_ref<const std::uint64_t&>()));
    if (each.contains("agreed_until")) note.agreed_until = time("agreed_until");
    if (!each.contains("paused")) read_open_pause(each, note);
    if (!note.stream.empty() && !are_of_one_stream(note.lecture, first_lecture_of(note.stream)))
      throw std::invalid_argument("a lecture is not of its stream");
    notes.push_back(std::move(note));
  }
  return notes;
} catch (const json::exception&) {
  throw std::invalid_argument("it is not a list of recordings");
}

std::string page_query(LectureId after) {
  return "after=" + format_lecture_id(after);
}

// A recorder of release 0.6.0 gives all that it has, whatever it is asked for.
bool is_last_page(const std::vector<RecordingNote>& page, LectureId after) {
  return page.size() != kNotesInAPage || page.back().lecture <= after;
}

std::vector<RecordingNote> read_pages(
    const std::function<std::vector<RecordingNote>(const std::string&)>& ask) {
  std::vector<RecordingNote> notes;
  for (LectureId after{};; after = notes.back().lecture) {
    const std::vector<RecordingNote> page = ask(page_query(after));
    std::ranges::copy_if(page, std::back_inserter(notes),
                         [&](const RecordingNote& note) { return note.lecture > after; });
    if (is_last_page(page, after)) return notes;
  }
}

}  // namespace holdfast::inline service
