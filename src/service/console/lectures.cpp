#include "service/console/lectures.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/console/admin_client.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// Longer than the largest fleet takes to miss a relay.
constexpr Duration kLongestWait = 20s;

struct Lecture {
  [[nodiscard]] std::string title() const {
    return fmt::format("Lecture {} of {}", format_lecture_id(id), stream);
  }

  std::string stream;
  LectureId id{};
  std::string phase;
  std::string not_stored;
  bool awaits_start = false;
};

Lecture read_lecture(const AdminClient& encoder, const std::string& answer) try {
  const auto json = nlohmann::json::parse(answer);
  return {json.at("stream"), LectureId{parse_hex_id(json.at("lecture").get<std::string>()).value_or(0)},
          json.at("phase"), json.value("not_stored", ""), json.value("awaits_start", false)};
} catch (const nlohmann::json::exception&) {
  throw ServerError(encoder.address() + " does not say which lecture it has");
}

// Any encoder will do, since it tells all the other servers.
class Fleet {
 public:
  Fleet(const Sources& sources, const std::string& admin) : settings_(load_settings(sources)) {
    settings_.relay.id.reset();
    std::optional<ServerError> failure;
    for (const EncoderSettings& each : load_listed_encoders(sources)) {
      settings_.encoder = each;
      try {
        encoder_.emplace(sources, settings_, admin);
        if (encoder_->status()["role"] != "encoder")
          throw ServerError(encoder_->address() + " is not an encoder");
        current_ = read_lecture(*encoder_, encoder_->call("/lecture", ""));
        return;
      } catch (const ServerError& error) {
        if (!failure) failure = error;
      }
    }
    throw ServerError(failure->what());
  }

  [[nodiscard]] const Lecture& current() const { return current_; }

  [[nodiscard]] Lecture order(const std::string& verb, LectureId lecture, std::string_view more = "") const {
    const std::string id = format_lecture_id(lecture);
    return read_lecture(*encoder_,
                        encoder_->call(fmt::format("/lecture/{}?lecture={}{}", verb, id, more),
                                       lecture_proof(settings_.encoder.server.fleet_secret, verb, id)));
  }

  // Whether the other encoder and a relay may both have missed an order that was given just now. Servers are
  // heard only while they have this one's lecture.
  [[nodiscard]] bool may_be_split() const {
    for (const Instant ordered_at = monotonic_now();; std::this_thread::sleep_for(AdminClient::kPollPeriod)) {
      const Instant now = monotonic_now();
      const nlohmann::json status = encoder_->status();
      const nlohmann::json& other = status.at("encoder").at("other");
      if (other.is_null()) return false;
      if (now - ordered_at > kLongestWait) return true;
      if (now - status.value("oldest_news_ms", std::int64_t{0}) * 1ms <= ordered_at) continue;
      const auto is_heard = [](const nlohmann::json& server) { return server.at("present") == true; };
      const nlohmann::json& relays = status.at("relays");
      return !is_heard(other) && (relays.empty() || !std::ranges::all_of(relays, is_heard));
    }
  }

 private:
  Settings settings_;
  std::optional<AdminClient> encoder_;
  Lecture current_;
};

LectureId parse_lecture(const std::string& text, const std::string& stream, const char* others) {
  const LectureId id{parse_hex_id(text).value_or(0)};
  if (are_of_one_stream(id, first_lecture_of(stream)) && number_of(id) > 0) return id;
  throw std::invalid_argument(fmt::format(
      "the lecture must be {}the id of one of {}, as `holdfast lecture list` shows it", others, stream));
}

bool is_end_known(const Fleet& fleet, std::ostream& out) {
  if (!fleet.may_be_split()) return true;
  out << "But the other encoder and some relays are not heard, and may still serve a lecture. If that "
         "encoder "
         "runs, end the lecture there too.\n";
  return false;
}

}  // namespace

void list_lectures(const Sources& sources, const std::string& admin, std::ostream& out) {
  const Lecture current = Fleet(sources, admin).current();
  out << current.title()
      << (current.awaits_start         ? " has not begun, and waits for `holdfast lecture start`.\n"
          : current.phase == "awaited" ? " has not begun.\n"
          : current.phase == "begun"   ? " has begun.\n"
                                       : " has played to the end of its recording.\n");
}

bool end_lecture(const Sources& sources, const std::string& admin, const std::string& id, std::ostream& out) {
  const Fleet fleet(sources, admin);
  Lecture ended = fleet.current();
  if (!id.empty()) {
    ended.id = parse_lecture(id, ended.stream, "");
  } else if (ended.phase == "awaited") {
    out << ended.title() << " has not begun, so there is nothing to end.\n";
    return is_end_known(fleet, out);
  }
  const Lecture next = fleet.order("end", ended.id);
  out << ended.title() << " has ended.\n";
  if (next.awaits_start) {
    out << "Nothing is shown until `holdfast lecture start`, or until there has been no source for "
           "encoder.ends_after_s.\n";
  }
  if (!next.not_stored.empty()) {
    out << "But the encoder could not store that, and may forget it if every server restarts: "
        << next.not_stored << '\n';
  }
  return is_end_known(fleet, out) && next.not_stored.empty();
}

void start_lecture(const Sources& sources, const std::string& admin, bool takes_this_call,
                   std::ostream& out) {
  const Fleet fleet(sources, admin);
  const Lecture started = fleet.order("start", fleet.current().id, takes_this_call ? "&this-call=yes" : "");
  out << started.title()
      << (started.phase == "awaited"
              ? " begins with the next source to come. For a call that is up already, add --this-call.\n"
              : " has begun.\n");
}

LectureId find_lecture(const Sources& sources, const std::string& admin, const std::string& which) {
  if (which != "current" && which != "next")
    return parse_lecture(which, load_settings(sources).relay.server.stream, "current, next or ");
  const Lecture current = Fleet(sources, admin).current();
  return which == "next" && current.phase != "awaited" ? next_lecture(current.id) : current.id;
}

}  // namespace holdfast::inline service
