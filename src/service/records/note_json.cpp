#include "service/records/note_json.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "service/records/event_codec.h"

namespace holdfast::inline service {
namespace {

using Json = nlohmann::ordered_json;
using namespace std::string_view_literals;

constexpr std::array kNoteNames{"run_start"sv,    "run_end"sv, "relay"sv,        "viewer"sv,
                                "life"sv,         "fault"sv,   "viewer_bytes"sv, "relay_cpu"sv,
                                "server_bytes"sv, "lecture"sv, "usage"sv};
static_assert(kNoteNames.size() == std::variant_size_v<LabNote>);

// So that an operator can note a fault by hand in a short line, and for the notes of version 1.
constexpr std::array kOptionalFields{
    "direction"sv, "peer_servers"sv,      "peer_viewers"sv,  "peer_all_viewers"sv,
    "mbps"sv,      "refusals_optional"sv, "links"sv,         "masked"sv,
    "encoders"sv,  "retry_us"sv,          "peer_encoders"sv, "lecture"sv,
    "share"sv,     "modelled"sv,          "rejoin_us"sv,     "egress_mbps"sv};

constexpr auto names(FaultKind /*tag*/) {
  return std::array{"break"sv,  "outage"sv, "rate"sv,   "group_rate"sv,    "bloat"sv,
                    "stall"sv,  "pause"sv,  "hide"sv,   "decoder_reset"sv, "reload"sv,
                    "rebind"sv, "sleep"sv,  "kill"sv,   "partition"sv,     "degrade"sv,
                    "replay"sv, "clock"sv,  "source"sv, "slow"sv};
}
constexpr auto names(FaultTarget /*tag*/) {
  return std::array{"viewer"sv, "relay"sv, "encoder"sv};
}
constexpr auto names(FaultDirection /*tag*/) {
  return std::array{"both"sv, "out"sv, "in"sv};
}

// Each list serves both writing and reading.
void fields(TimeSpan& span, auto field) {
  field("from_us", span.from);
  field("until_us", span.until);
}
void fields(AdmissionFloor& floor, auto field) {
  field("at_us", floor.at);
  field("count", floor.count);
}
void fields(RunStartNote& note, auto field) {
  field("scenario", note.scenario);
  field("seed", note.seed);
  field("at_us", note.at);
  field("encoder_round_trip_us", note.encoder_round_trip);
  field("key_free", note.key_free);
  field("refusals_required", note.refusals_required);
  field("min_admitted", note.min_admitted);
  field("refusals_optional", note.refusals_optional);
  field("links", note.links);
  field("masked", note.masked);
  field("encoders", note.encoders);
  field("rejoin_us", note.rejoin);
}
void fields(RunEndNote& note, auto field) {
  field("at_us", note.at);
}
void fields(LectureNote& note, auto field) {
  field("id", note.lecture);
  field("name", note.name);
  field("from_us", note.from);
  field("until_us", note.until);
  field("encoders", note.encoders);
  field("encoder_round_trip_us", note.encoder_round_trip);
}
void fields(RelayNote& note, auto field) {
  field("relay", note.relay);
  field("site", note.site);
  field("core_round_trip_us", note.core_round_trip);
  field("max_viewers", note.max_viewers);
  field("egress_mbps", note.egress_mbps);
}
void fields(ViewerNote& note, auto field) {
  field("number", note.number);
  field("link", note.link);
  field("covered", note.covered);
  field("witness", note.witness);
  field("home", note.home);
  field("round_trip_us", note.round_trip);
  field("downlink_mbps", note.downlink_mbps);
  field("joins_us", note.joins);
  field("leaves_us", note.leaves);
  field("retry_us", note.retry);
  field("lecture", note.lecture);
}
void fields(LifeNote& note, auto field) {
  field("number", note.number);
  field("viewer", note.viewer);
  field("born_us", note.born);
  field("modelled", note.modelled);
}
void fields(FaultNote& note, auto field) {
  field("kind", note.kind);
  field("target", note.target);
  field("id", note.id);
  field("from_us", note.from);
  field("until_us", note.until);
  field("direction", note.direction);
  field("peer_servers", note.peer_servers);
  field("peer_viewers", note.peer_viewers);
  field("peer_all_viewers", note.peer_all_viewers);
  field("mbps", note.mbps);
  field("peer_encoders", note.peer_encoders);
  field("lecture", note.lecture);
  if (note.kind == FaultKind::kSlow) field("share", note.share);
}
void fields(ViewerBytesNote& note, auto field) {
  field("number", note.number);
  field("bytes", note.bytes);
}
void fields(RelayCpuNote& note, auto field) {
  field("relay", note.relay);
  field("seconds", note.seconds);
}
void fields(UsageNote& note, auto field) {
  field("node", note.node);
  fields(note.span, field);
  field("user_s", note.user_s);
  field("kernel_s", note.kernel_s);
  field("runnable_s", note.runnable_s);
  field("disk_s", note.disk_s);
  field("stolen_share", note.stolen_share);
  field("wakeups", note.wakeups);
}
void fields(ServerBytesNote& note, auto field) {
  field("bytes", note.bytes);
}

// As text, because many JSON readers round numbers above 2^53.
template <typename Value>
concept IsWideId = std::is_same_v<Value, ViewerId> || std::is_same_v<Value, LectureId>;

std::size_t index_of(const auto& known, const Json& name) {
  const auto found = std::ranges::find(known, name.get<std::string>());
  if (found == known.end()) {
    throw std::runtime_error(fmt::format("unknown name {}", name.dump()));
  }
  return static_cast<std::size_t>(found - known.begin());
}

template <typename Value>
Json encode(const Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return value >= kForever ? Json(nullptr) : Json(value.count());
  } else if constexpr (IsWideId<Value>) {
    return fmt::format("{:016x}", raw(value));
  } else if constexpr (requires { names(value); }) {
    return names(value).at(raw(value));
  } else if constexpr (std::is_scalar_v<Value> || std::is_same_v<Value, std::string>) {
    return value;
  } else if constexpr (std::ranges::range<Value>) {
    Json list = Json::array();
    for (const auto& item : value) {
      list.push_back(encode(item));
    }
    return list;
  } else {
    Json object;
    Value copy = value;  // fields() serves reading too, so it takes no const
    fields(copy, [&](const char* name, const auto& member) {
      if constexpr (std::is_same_v<decltype(member), const LectureId&>) {
        if (member == LectureId{}) return;
      }
      object[name] = encode(member);
    });
    return object;
  }
}

// The library would cast a larger fraction with no check.
std::int64_t whole_number(const Json& json) {
  if (json.is_number_float() && std::abs(json.get<double>()) > 1e18) {
    throw std::runtime_error(fmt::format("the number {} is out of range", json.dump()));
  }
  return json.get<std::int64_t>();
}

template <typename Value>
void decode(const Json& json, Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    value = json.is_null() ? kForever : Duration{whole_number(json)};
    if (!json.is_null() && (value < -kLatestTime || value > kLatestTime)) {
      throw std::runtime_error(fmt::format("the time {} is out of range", json.dump()));
    }
  } else if constexpr (IsWideId<Value>) {
    value = Value{std::stoull(json.get<std::string>(), nullptr, 16)};
  } else if constexpr (requires { names(value); }) {
    value = static_cast<Value>(index_of(names(value), json));
  } else if constexpr (std::is_floating_point_v<Value> || std::is_same_v<Value, bool> ||
                       std::is_same_v<Value, std::string>) {
    json.get_to(value);
  } else if constexpr (std::is_scalar_v<Value>) {
    value = static_cast<Value>(whole_number(json));
  } else if constexpr (std::ranges::range<Value>) {
    for (const Json& item : json) {
      decode(item, value.emplace_back());
    }
  } else {
    Json unread = json;
    unread.erase("note");
    unread.erase("version");
    fields(value, [&](const char* name, auto& member) {
      if (unread.erase(name) != 0) {
        decode(json.at(name), member);
      } else if (std::ranges::find(kOptionalFields, name) == kOptionalFields.end()) {
        throw std::runtime_error(fmt::format("the field {} is missing", name));
      }
    });
    if (!unread.empty()) {
      throw std::runtime_error(fmt::format("unknown field {}", unread.begin().key()));
    }
  }
}

template <std::size_t... Index>
LabNote blank_note(std::size_t index, std::index_sequence<Index...> /*all*/) {
  return std::array{LabNote(std::in_place_index<Index>)...}.at(index);
}

}  // namespace

std::string note_to_json(const LabNote& note) {
  Json line{{"note", kNoteNames.at(note.index())}, {"version", kRecordVersion}};
  line.update(std::visit([](const auto& alternative) { return encode(alternative); }, note));
  return line.dump(-1, ' ', false, Json::error_handler_t::replace);
}

LabNote note_from_json(std::string_view line) {
  const Json json = Json::parse(line);
  if (!json.at("version").is_number_unsigned() || !is_known_version(json.at("version"))) {
    throw std::runtime_error(fmt::format("record version {}, but this program reads versions 1 to {}",
                                         json.at("version").dump(), kRecordVersion));
  }
  LabNote note =
      blank_note(index_of(kNoteNames, json.at("note")), std::make_index_sequence<kNoteNames.size()>());
  std::visit([&](auto& alternative) { decode(json, alternative); }, note);
  return note;
}

std::string_view fault_name(FaultKind kind) {
  static constexpr auto kNames = names(FaultKind{});
  return kNames.at(raw(kind));
}

}  // namespace holdfast::inline service
