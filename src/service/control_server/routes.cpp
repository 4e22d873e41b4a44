#include "service/control_server/routes.h"

#include <nlohmann/json.hpp>
#include <random>

#include "control/timetable/times.h"
#include "control/timetable/timetable_file.h"
#include "core/wire/lecture_id.h"
#include "service/access/instructor_key.h"
#include "service/access/student_id.h"
#include "service/access/ticket.h"
#include "service/control_server/calendar_change.h"
#include "service/control_server/descriptions.h"
#include "service/control_server/file_booking.h"
#include "service/control_server/forum_routes.h"
#include "service/control_server/lent_secret.h"
#include "service/control_server/requests.h"
#include "service/control_server/room_routes.h"
#include "service/control_server/student_routes.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;

constexpr std::chrono::hours kListedAfterItsEnd{24};
constexpr std::size_t kLecturesOnAPage = 5000;

using RefusedLines = std::map<std::size_t, std::string>;

// Of two rows with one stream and start, the second would pass for a change of the first.
RefusedLines take_out_clashes(std::vector<TimetableRow>& rows) {
  RefusedLines refusals;
  std::map<std::pair<std::string_view, sys_seconds>, const TimetableRow*> firsts;
  for (const TimetableRow& row : rows) {
    const TimetableRow& first =
        *firsts.try_emplace({row.booking.stream, row.booking.from}, &row).first->second;
    if (first.booking != row.booking) {
      refusals[row.line] =
          "line " + std::to_string(first.line) + " has the same stream and start; make one row of the two";
    }
  }
  std::erase_if(rows, [&](const TimetableRow& row) { return refusals.contains(row.line); });
  return refusals;
}

ordered_json describe_terms(const Terms& terms) {
  ordered_json json{{"max_mbps", terms.rate.max_mbps}};
  if (terms.rate.is_dense()) json["guaranteed_mbps"] = terms.rate.guaranteed_mbps;
  return json;
}

class Exchange {
 public:
  Exchange(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view,
           const HttpRequest& request)
      : settings_(settings), catalogue_(catalogue), view_(view), request_(request) {}

  HttpResponse answer() {
    if (is_about_students(request_)) {
      if (!is_change(request_)) return route_students(catalogue_, view_, request_);
      return change_to([this] { return route_students(catalogue_, view_, request_).body; });
    }
    if (is_about_rooms(request_) || is_about_forum(request_)) {
      const auto answer = [this] {
        return is_about_forum(request_) ? route_forum(catalogue_, view_, request_)
                                        : route_rooms(settings_, catalogue_, view_, request_);
      };
      return is_change(request_) ? change_to([&] { return answer().body; }) : answer();
    }
    std::string route = request_.method + ' ' + std::string(request_.path());
    if (const std::size_t slash = route.find('/', route.find('/') + 1); slash != std::string::npos) {
      subject_ = route.substr(slash + 1, route.find('/', slash + 1) - slash - 1);
      route.replace(slash + 1, subject_.size(), "*");
    }
    if (route == "POST /bulletin") return catch_up();
    if (route == "POST /lectures") return book();
    if (route == "POST /timetable") return book_timetable();
    if (route == "POST /lectures/*/start") return start(Ordered::kEarlyStart);
    if (route == "POST /lectures/*/start-page") return start(Ordered::kEarlyStartOfPage);
    if (route == "POST /lectures/*/extend") return extend();
    if (route == "POST /lectures/*/record") return switch_recording(true);
    if (route == "POST /lectures/*/no-record") return switch_recording(false);
    if (route == "POST /lectures/*/end") return close(BookedLecture::State::kEnded);
    if (route == "POST /lectures/*/remove") return close(BookedLecture::State::kRemoved);
    if (route == "POST /hosts/*/retire") return change([this] { return set_retired(true); });
    if (route == "POST /hosts/*/admit") return change([this] { return set_retired(false); });
    return api_response(read(route));
  }

 private:
  ordered_json read(const std::string& route) {
    if (route == "GET /lectures") return list();
    if (route == "GET /lectures/*") return describe_.lecture(find(subject_));
    if (route == "POST /lectures/*/keys") return describe_.keys(find(subject_), settings_);
    if (route == "POST /tickets") return ticket();
    if (route == "GET /hosts") return hosts();
    throw ApiRefusal(404, "no such page");
  }

  // A caller who has given up may have had a later change confirmed since, by any control host. One who still
  // waits while the database is locked cannot have.
  HttpResponse change_to(const std::function<std::string()>& answer) {
    const auto require_caller = [this] {
      if (request_.is_abandoned()) throw std::runtime_error("its caller has given up, so nothing is changed");
    };
    const std::string name = name_of(request_);
    std::string body;
    try {
      catalogue_.transact([&] {
        require_caller();
        if (catalogue_.revisions().bulletin < view_.bulletin->revision) catalogue_.catch_up(*view_.bulletin);
        body = name.empty() ? answer() : catalogue_.once(now_, name, answer);
        require_caller();
      });
    } catch (const ApiRefusal& refusal) {
      if (name.empty()) throw;
      // A late copy must not do what its caller was told had not been done.
      body = catalogue_.once(now_, name, [&] {
        return ordered_json{refusal.status, refusal.line}.dump(-1, ' ', false,
                                                               ordered_json::error_handler_t::replace);
      });
    }
    if (!body.starts_with('[')) return {.content_type = "application/json", .body = body};
    const ordered_json refusal = ordered_json::parse(body);
    throw ApiRefusal(refusal.at(0), refusal.at(1));
  }

  HttpResponse change(const std::function<ordered_json()>& answer) {
    return change_to([&] { return api_response(answer()).body; });
  }

  HttpResponse close(BookedLecture::State state) {
    HttpResponse response =
        change([&] { return describe_.lecture(catalogue_.advance(find(subject_).id, state).value()); });
    const BookedLecture booking = find(subject_);
    const LectureId id = booking.id;
    const Bulletin bulletin = catalogue_.bulletin();
    const bool will_be_listed = booking.until > now_ && !bulletin.hosts.empty() &&
                                (bulletin.closed.size() < kMaxClosedLectures || bulletin.closed.contains(id));
    if (bulletin.lectures.contains(id) || bulletin.ended.contains(id) || will_be_listed)
      response.status = kEndIsStored;
    return response;
  }

  BookedLecture find(const std::string& id) {
    std::optional<BookedLecture> booking = catalogue_.find(LectureId{parse_hex_id(id).value_or(0)});
    if (!booking) throw ApiRefusal(404, "no such lecture was booked");
    return *std::move(booking);
  }

  ordered_json list() {
    Catalogue::Selection selection{.stream = stream_if_any(request_.query("stream")),
                                   .ends_after = now_ - kListedAfterItsEnd,
                                   .most = kLecturesOnAPage,
                                   .has_removed = request_.query("removed") == "yes"};
    if (const std::string text = request_.query("since"); !text.empty())
      selection.ends_after = parse_time("since", text);
    if (const std::string text = request_.query("before"); !text.empty())
      selection.starts_before = parse_time("before", text);
    if (const std::string text = request_.query("after"); !text.empty()) selection.after = find(text).id;
    const std::vector<BookedLecture> page = catalogue_.list(selection);
    ordered_json body{{"lectures", ordered_json::array()}};
    for (const BookedLecture& booking : page) body["lectures"].push_back(describe_.lecture(booking));
    if (page.size() == kLecturesOnAPage) body["after"] = format_lecture_id(page.back().id);
    return body;
  }

  HttpResponse book() {
    const BookedLecture booking = read_booking(read_object(request_.body, kBookingFields));
    const ordered_json body = parse_object(request_.body, kBookingFields);
    std::vector<std::string> stated;
    for (const auto& field : body.items()) stated.push_back(field.key());
    return change([&] { return order(booking, stated); });
  }

  ordered_json order(const BookedLecture& booking, const std::vector<std::string>& stated) {
    const BookingOutcome outcome =
        catalogue_.book(now_, view_.hosts, {&booking, 1}, fields_other_than(stated)).front();
    if (!outcome.refusal.empty()) throw ApiRefusal(409, outcome.refusal);
    ordered_json answer = describe_.lecture(outcome.booking);
    if (const std::vector<Terms> terms = terms_of({outcome.booking}); !terms.empty())
      answer["terms"] = describe_terms(terms.front());
    return answer;
  }

  // What those that have yet to open would get, as the timetable stands.
  std::vector<Terms> terms_of(std::vector<BookedLecture> bookings) {
    std::erase_if(bookings, [&](const BookedLecture& each) {
      return each.is_over(now_) || view_.bulletin->lectures.contains(each.id);
    });
    if (bookings.empty()) return {};
    const sys_seconds from = std::ranges::min_element(bookings, {}, &BookedLecture::from)->from;
    const sys_seconds until = std::ranges::max_element(bookings, {}, &BookedLecture::until)->until;
    Room room(view_.hosts, catalogue_.during(from, until), *view_.bulletin);
    std::vector<Terms> terms;
    for (const BookedLecture& booking : bookings) terms.push_back(room.terms_for(now_, booking));
    return terms;
  }

  HttpResponse start(Ordered order) {
    return change([&] {
      const BookedLecture booking = find(subject_);
      if (booking.is_over(now_) || !catalogue_.bulletin().lectures.contains(booking.id))
        throw ApiRefusal(409, "that lecture is not open");
      if (order == Ordered::kEarlyStartOfPage && !booking.input.empty())
        throw ApiRefusal(409, "that lecture is booked with an input of its own");
      try {
        return describe_.lecture(catalogue_.start_early(now_, booking, order));
      } catch (const RoomIsTaken& taken) {
        throw ApiRefusal(409, taken.what());
      }
    });
  }

  HttpResponse extend() {
    constexpr std::array<std::string_view, 1> kFields{"until"};
    const sys_seconds until = parse_time("until", read_object(request_.body, kFields)("until"));
    return change([&] {
      BookedLecture booking = find(subject_);
      if (booking.is_over(now_)) throw ApiRefusal(409, "that lecture has ended");
      if (until < booking.until) throw ApiRefusal(409, "that lecture ends later already");
      if (until > booking.from + kLongestLecture) throw ApiRefusal(409, "a lecture lasts 24 hours at most");
      booking.until = until;
      return order(booking, {"until"});
    });
  }

  HttpResponse switch_recording(bool is_on) {
    return change([&] {
      BookedLecture booking = find(subject_);
      if (booking.is_over(now_)) throw ApiRefusal(409, "that lecture has ended");
      booking.record = is_on;
      return order(booking, {"record"});
    });
  }

  HttpResponse book_timetable() {
    if (is_of_calendar(request_)) {
      return change([this, make = calendar_change(request_, catalogue_, view_)] {
        std::vector<BookedLecture> booked;
        const ordered_json answer = make(booked);
        return with_guarantees(answer, std::move(booked));
      });
    }
    std::vector<TimetableRow> rows = parse_timetable(request_.body);
    const OmittedFields omitted = fields_other_than(timetable_columns(request_.body));
    const std::size_t count = rows.size();
    RefusedLines refusals = take_out_clashes(rows);
    std::vector<BookedLecture> bookings(rows.size());
    std::ranges::transform(rows, bookings.begin(), &TimetableRow::booking);
    return change([&]() -> ordered_json {
      const std::vector<BookingOutcome> outcomes = book_from_file(catalogue_, view_, bookings, omitted);
      ordered_json overruled = ordered_json::array();
      for (std::size_t at = 0; at < rows.size(); ++at) {
        if (!outcomes[at].overruled.empty())
          overruled.push_back({{"line", rows[at].line}, {"reason", outcomes[at].overruled}});
        if (!outcomes[at].refusal.empty()) refusals[rows[at].line] = outcomes[at].refusal;
      }
      ordered_json refused = ordered_json::array();
      for (const auto& [line, reason] : refusals) refused.push_back({{"line", line}, {"reason", reason}});
      std::vector<BookedLecture> booked;
      for (const BookingOutcome& outcome : outcomes) {
        if (outcome.is_change) booked.push_back(outcome.booking);
      }
      const ordered_json answer{{"booked", booked.size()},
                                {"unchanged", count - booked.size() - refused.size()},
                                {"refused", refused},
                                {"overruled", overruled}};
      return with_guarantees(answer, std::move(booked));
    });
  }

  ordered_json with_guarantees(ordered_json answer, std::vector<BookedLecture> booked) {
    std::vector<double> guaranteed;
    for (const Terms& terms : terms_of(std::move(booked))) {
      if (terms.rate.is_dense()) guaranteed.push_back(terms.rate.guaranteed_mbps);
    }
    if (!guaranteed.empty())
      answer["dense"] = {{"lectures", guaranteed.size()}, {"lowest_mbps", std::ranges::min(guaranteed)}};
    return answer;
  }

  ordered_json ticket() {
    constexpr std::array<std::string_view, 6> kFields{"stream", "lecture", "for", "from", "until", "role"};
    const Cell cell = read_object(request_.body, kFields);
    Ticket ticket{
        .stream = stream_if_any(cell("stream")), .holder = cell("for"), .serial = std::random_device()()};
    if (cell("lecture").empty()) {
      require_stream_name(ticket.stream);
      if (!catalogue_.has_stream(ticket.stream))
        throw ApiRefusal(404, "no lecture was ever booked for the stream " + ticket.stream);
    } else {
      const BookedLecture booking = find(cell("lecture"));
      if (booking.is_over(now_)) throw ApiRefusal(409, "that lecture has ended");
      ticket.lecture = booking.id;
      ticket.stream = booking.stream;
      ticket.expires = booking.from + kLongestLecture;
    }
    if (!ticket.holder.empty()) ticket.holder = require_student_id(ticket.holder);
    if (!cell("from").empty()) ticket.starts = parse_time("from", cell("from"));
    if (!cell("until").empty() || ticket.lecture == LectureId{})
      ticket.expires = parse_time("until", cell("until"));
    const ControlKey key(settings_.signing_keys.front());
    if (cell("role").empty()) return {{"ticket", sign_ticket(ticket, key)}};
    if (cell("role") != "instructor" || ticket.lecture != LectureId{})
      throw std::invalid_argument("role: may only be instructor, and that is for a whole stream");
    return {{"ticket", sign_instructor_key(ticket, key)}};
  }

  [[nodiscard]] ordered_json hosts() const {
    ordered_json hosts = ordered_json::array();
    for (const auto& [id, host] : view_.hosts) hosts.push_back(describe_.host(host));
    return {{"hosts", hosts}, {"revision", view_.bulletin->revision}, {"steers", view_.steers}};
  }

  ordered_json set_retired(bool is_retired) {
    const std::optional<HostId> id = parse_host_id(subject_);
    Bulletin bulletin;
    do {
      bulletin = catalogue_.bulletin();
      if (!id || !bulletin.hosts.contains(*id) || !view_.hosts.contains(*id))
        throw ApiRefusal(404, "the campus has no such host");
      bulletin.hosts[*id].is_retired = is_retired;
      ++bulletin.revision;
      bulletin.made_at = now_;
    } while (!catalogue_.publish(bulletin.revision - 1, bulletin));
    HeardHost host = view_.hosts.at(*id);
    host.is_retired = is_retired;
    log_event(LogLevel::kInfo, is_retired ? "host retired" : "host admitted", {{"host", subject_}});
    return describe_.host(host);
  }

  HttpResponse catch_up() {
    const Bulletin theirs =
        open_bulletin(request_.body, settings_.server.control_keys, input_secret_of(settings_));
    if (catalogue_.catch_up(theirs)) {
      log_event(
          LogLevel::kWarn, "catalogue was behind",
          {{"revision", theirs.revision}, {"cure", "book again what was booked since the copy was made"}});
    }
    return {.status = 204};
  }

  const ControlSettings& settings_;
  Catalogue& catalogue_;
  const CampusView& view_;
  const HttpRequest& request_;
  sys_seconds now_ = view_.now;
  Descriptions describe_{now_, view_};
  std::string subject_;  // the id in the path
};

}  // namespace

bool is_change(const HttpRequest& request) {
  const std::string_view path = request.path();
  return request.method == "POST" && !is_from_host(request) && path != "/tickets" && !path.ends_with("/keys");
}

HttpResponse route(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view,
                   const HttpRequest& request) try {
  HttpResponse response = Exchange(settings, catalogue, view, request).answer();
  // Hosts keep an end.
  if ((is_change(request) || request.path() == "/stays") && response.status != kEndIsStored)
    catalogue.await_standby();
  return response;
} catch (const ApiRefusal& refusal) {
  return plain(refusal.status, refusal.line);
} catch (const std::invalid_argument& error) {
  return plain(400, error.what());
} catch (const std::runtime_error& error) {
  if (request.method == "POST") {
    log_event(LogLevel::kError, "change not stored",
              {{"path", std::string(request.path())}, {"cause", error.what()}});
  }
  return plain(503, error.what());
}

}  // namespace holdfast::inline service
