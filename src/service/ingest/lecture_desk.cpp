#include "service/ingest/lecture_desk.h"

#include <nlohmann/json.hpp>

#include "control/timetable/booking.h"
#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kRound = 100ms;
constexpr Duration kLookPeriod = 1s;
constexpr Duration kMemory = 5s;
constexpr Duration kBookingPeriod = 10s;

template <typename Booking>
std::optional<Booking> read_own_booking(const std::string& text) try {
  const auto json = nlohmann::json::parse(text);
  const std::string stream = json.at("stream");
  const std::string title = json.at("title");
  return Booking{stream, title.empty() ? stream : title,
                 parse_time("from", json.at("from").get<std::string>()),
                 parse_time("until", json.at("until").get<std::string>())};
} catch (const std::exception&) {
  return std::nullopt;
}

// A stream has one lecture open at a time. `text` lists those that are booked just before this one.
std::optional<sys_seconds> read_opening(const std::string& text, sys_seconds earliest) try {
  const auto json = nlohmann::json::parse(text);
  for (const auto& before : json.at("lectures")) {
    if (before.at("state") == "ending" || before.at("state") == "ended") continue;
    earliest = std::max(earliest, parse_time("until", before.at("until").get<std::string>()));
  }
  return earliest;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

std::string LectureDesk::describe(LectureId lecture) {
  const std::shared_ptr<const Bulletin> bulletin = reception_.bulletin();
  nlohmann::ordered_json json{{"time_ms", std::chrono::system_clock::now().time_since_epoch() / 1ms},
                              {"hosts", page_entrances(*bulletin)},
                              {"state", bulletin->has_ended(lecture) ? "ended" : "planned"}};
  if (bulletin->was_cancelled(lecture)) json["cancelled"] = true;
  const std::scoped_lock lock(mutex_);
  Watched& watched = watched_[lecture];
  watched.wanted_at = monotonic_now();
  const auto open = bulletin->lectures.find(lecture);
  if (open == bulletin->lectures.end()) {
    if (!watched.booking) return json.dump();
    json["title"] = watched.booking->title;
    json["starts"] = watched.booking->from.time_since_epoch().count();
    json["until"] = watched.booking->until.time_since_epoch().count();
    if (watched.opens && !bulletin->has_ended(lecture)) {
      json["opens"] = watched.opens->time_since_epoch().count();
      if (watched.opens > watched.booking->from - kChangeOfLectures) json["follows"] = true;
    }
    return json.dump();
  }
  const BookedLecture& booking = open->second.booking;
  json["state"] = booking.input.empty() ? "open" : "own-input";
  json["title"] = booking.title.empty() ? booking.stream : booking.title;
  json["starts"] = booking.from.time_since_epoch().count();
  json["until"] = booking.until.time_since_epoch().count();
  const bool is_kept = watched.control_heard_at > watched.wanted_at - kMemory
                           ? !open->second.is_unrecorded && !open->second.recorders.empty()
                           : watched.kept_at > watched.wanted_at - kMemory;
  if (open->second.is_lit()) json["recording"] = is_kept ? "on" : "failing";

  const std::vector<Finding>& findings = watched.summary.findings;
  const auto students = std::ranges::find(findings, "students", &Finding::area);
  const bool is_heard = watched.heard_at > watched.wanted_at - kMemory;
  // An encoder that waits for the start tells of no source. One that began under an older release does not
  // wait.
  if (reception_.time() < booking.shown_from() && !(is_heard && watched.summary.has_source))
    json["held"] = true;
  if (is_heard) json["presented"] = watched.summary.has_source;
  if (is_heard && watched.summary.viewers && students != findings.end()) {
    json["viewers"] = *watched.summary.viewers;
    json["reception"] = kLevelNames.at(raw(students->level));
  }
  return json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

void LectureDesk::pass_on(LectureId lecture, const std::string& order) {
  const std::scoped_lock lock(mutex_);
  Watched& watched = watched_[lecture];
  watched.wanted_at = monotonic_now();
  watched.orders.insert(order);
}

const AdminPort& LectureDesk::port_at(const std::string& address) {
  return ports_.try_emplace(address, address, settings_.admin_token).first->second;
}

void LectureDesk::ask_encoders(HttpCalls& calls, LectureId lecture) {
  const std::shared_ptr<const Bulletin> bulletin = reception_.bulletin();
  const auto open = bulletin->lectures.find(lecture);
  if (open == bulletin->lectures.end()) return;
  for (const EncoderSlot& slot : open->second.plan.encoders) {
    if (slot.address == Address{}) continue;
    Call call = port_at(format_address(slot.address)).call("/summary");
    call.timeout = 2 * kLookPeriod;
    calls.start(std::move(call), [this, lecture, stream = open->second.booking.stream](const auto& reply) {
      auto summary = read_summary(reply ? reply->body : "");
      if (!summary || !summary->leads || summary->stream != stream) return;
      const std::scoped_lock lock(mutex_);
      watched_[lecture].summary = *std::move(summary);
      watched_[lecture].heard_at = monotonic_now();
    });
  }
}

void LectureDesk::ask_whether_kept(HttpCalls& calls, LectureId lecture, Duration silence_of_control) {
  const std::shared_ptr<const Bulletin> bulletin = reception_.bulletin();
  const auto open = bulletin->lectures.find(lecture);
  if (open == bulletin->lectures.end() || !open->second.is_lit()) return;
  const auto ask = [&](const std::string& address, const std::string& path, Instant Watched::* yes_at) {
    Call call = port_at(address).call(path);
    call.timeout = 2 * kLookPeriod;
    calls.start(std::move(call), [this, lecture, yes_at](const auto& reply) {
      if (!reply || reply->status >= 500) return;
      const std::scoped_lock lock(mutex_);
      watched_[lecture].*yes_at = monotonic_now();
    });
  };
  for (const std::string& control : settings_.control) ask(control, "/readyz", &Watched::control_heard_at);
  if (silence_of_control < 2 * kLookPeriod) return;
  for (const std::uint32_t number : open->second.recorders) {
    const auto host = bulletin->hosts.find({HostKind::kRecorder, number});
    if (host == bulletin->hosts.end()) continue;
    ask(format_address(host->second.offer.address), "/keeps?lecture=" + format_lecture_id(lecture),
        &Watched::kept_at);
  }
}

void LectureDesk::ask_for_booking(HttpCalls& calls, LectureId lecture) {
  for (const std::string& control : settings_.control) {
    calls.start(port_at(control).call("/lectures/" + format_lecture_id(lecture)),
                [this, lecture](const auto& reply) {
                  auto booking = read_own_booking<Booking>(reply && reply->status == 200 ? reply->body : "");
                  if (!booking) return;
                  const std::scoped_lock lock(mutex_);
                  Watched& watched = watched_[lecture];
                  // Only now can it ask what comes before.
                  if (!watched.booking) watched.next_look_at = watched.next_booking_look_at = kLongAgo;
                  watched.booking = std::move(booking);
                });
  }
}

void LectureDesk::ask_when_it_opens(HttpCalls& calls, LectureId lecture, const Booking& booking) {
  const sys_seconds earliest = booking.from - kChangeOfLectures;
  const std::string path = "/lectures?stream=" + booking.stream + "&since=" + format_time(earliest) +
                           "&before=" + format_time(booking.from);
  for (const std::string& control : settings_.control) {
    calls.start(port_at(control).call(path), [this, lecture, earliest](const auto& reply) {
      const auto opens = read_opening(reply && reply->status == 200 ? reply->body : "", earliest);
      if (!opens) return;
      const std::scoped_lock lock(mutex_);
      watched_[lecture].opens = opens;
    });
  }
}

void LectureDesk::give_order(HttpCalls& calls, LectureId lecture, const std::string& order) {
  const std::string id = format_lecture_id(lecture);
  const std::string proof =
      lecture_proof(order == "end" ? settings_.fleet_secret : reception_.secret_of(lecture), order, id);
  const std::string path = "/lectures/" + id + '/' + order;
  const std::string verb = order == "end" ? "end" : "start";
  const std::string failure = "cannot " + verb + " the lecture at ";
  for (const std::string& control : settings_.control) {
    calls.start(port_at(control).call(path, proof), [lecture, control, verb, failure](const auto& reply) {
      if (reply && reply->status / 100 == 2) return log_call(lecture, "has " + verb + "ed the lecture");
      log_call(lecture, failure + control + ": " + (reply ? first_line_of(*reply) : reply.error()));
    });
  }
}

void LectureDesk::run(const std::stop_token& stop) {
  HttpCalls calls(6 * Reception::kMaxCalls);
  while (!stop.stop_requested()) {
    calls.run(kRound);
    const Instant now = monotonic_now();
    const std::scoped_lock lock(mutex_);
    std::erase_if(watched_, [&](const auto& each) { return each.second.wanted_at < now - kMemory; });
    for (auto& [lecture, watched] : watched_) {
      for (const std::string& order : std::exchange(watched.orders, {})) give_order(calls, lecture, order);
      if (now < watched.next_look_at) continue;
      watched.next_look_at = now + kLookPeriod;
      ask_encoders(calls, lecture);
      ask_whether_kept(calls, lecture, now - watched.control_heard_at);
      if (now >= watched.next_booking_look_at && !reception_.bulletin()->lectures.contains(lecture)) {
        watched.next_booking_look_at = now + kBookingPeriod;
        ask_for_booking(calls, lecture);
        if (watched.booking) ask_when_it_opens(calls, lecture, *watched.booking);
      }
    }
  }
}

}  // namespace holdfast::inline service
