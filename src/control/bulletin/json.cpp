#include <nlohmann/json.hpp>
#include <stdexcept>

#include "control/bulletin/bulletin.h"
#include "core/wire/lecture_id.h"
#include "transport/net/addresses.h"

// One `fields` function describes each object for both writing and reading. A field that has its default is
// left out, and one that is not known is passed over, so neighbouring releases understand each other.
namespace holdfast::inline control {
namespace {

using nlohmann::json;

constexpr int kDeepest = 8;
constexpr std::size_t kMaxFaultBytes = 1000;

template <typename Self, typename Type>
concept Is = std::is_same_v<std::remove_const_t<Self>, Type>;

void fields(auto io, Is<Entrances> auto& self) {
  io("page", self.page);
  io("rtmp", self.rtmp);
  io("rtmps", self.rtmps);
  io("whip", self.whip);
}

void fields(auto io, Is<HostOffer> auto& self) {
  io("id", self.id);
  io("site", self.site);
  io("address", self.address);
  io("contact", self.contact);
  io("least_kbps", self.least_kbps);
  io("max_viewers", self.max_viewers);
  io("egress_mbps", self.egress_mbps);
  io("threads", self.threads);
  io("encoders", self.encoders);
  io("ports", self.ports);
  io("entrances", self.entrances);
  io("machine", self.machine);
  io("keeps_copies", self.keeps_copies);
  io("has_copy", self.has_copy);
  io("borrows_secret", self.borrows_secret);
}

void fields(auto io, Is<EncoderReport> auto& self) {
  io("lecture", self.lecture);
  io("slot", self.slot);
  io("generation", self.generation);
  io("port", self.port);
  io("holds_slot", self.holds_slot);
  io("ready", self.is_ready);
  io("leads", self.leads);
  io("source", self.has_source);
  io("failed", self.has_failed);
  io("wanted", self.is_wanted);
  io("revision", self.revision);
  io("fault", self.fault);
  io("keeps_input", self.keeps_its_input);
  io("pause_turns", self.pause_turns);
}

void fields(auto io, Is<StampTime> auto& self) {
  io("stamp_ms", self.stamp_ms);
  io("sent_ms", self.sent_ms);
}

void fields(auto io, Is<RoomCall> auto& self) {
  io("room", self.room);
  io("backup", self.is_backup);
  io("picture", self.has_picture);
  io("sound", self.has_sound);
  io("late_s", self.late_s);
  io("on_time_ms", self.on_time_ms);
  io("stamp", self.stamp);
}

void fields(auto io, Is<RoomQueue> auto& self) {
  io("backup", self.is_backup);
  io("late_s", self.late_s);
  io("on_time_ms", self.on_time_ms);
  io("unheard_from", self.unheard_from);
  io("stamp", self.stamp);
}

void fields(auto io, Is<HostReport> auto& self) {
  io("offer", self.offer);
  io("draining", self.is_draining);
  io("overloaded", self.is_overloaded);
  io("viewers", self.viewers);
  io("used", self.used);
  io("fault", self.fault);
  io("carried", self.carried);
  io("run_out", self.run_out);
  io("voted_out", self.voted_out);
  io("encoders", self.encoders);
  io("unwritten", self.unwritten);
  io("held_back", self.held_back);
  io("lone_recordings", self.lone_recordings);
  io("handed_over", self.has_handed_over);
  io("free_bytes", self.free_bytes);
  io("certificate_starts", self.certificate_starts);
  io("certificate_expires", self.certificate_expires);
  io("untold_stays", self.has_untold_stays);
  io("room_calls", self.room_calls);
  io("version", self.version);
  io("strain", self.strain);
  io("life", self.life);
  io("revision", self.revision);
  io("kept", self.kept);
  io("revoked", self.revoked);
  io("has_yet_to_revoke", self.has_yet_to_revoke);
  io("made_at", self.made_at);
  io("signature", self.signature);
  io("clock_ms", self.clock_ms);
  io("has_campus_time", self.has_campus_time);
}

void fields(auto io, Is<BookedLecture> auto& self) {
  io("stream", self.stream);
  io("title", self.title);
  io("from", self.from);
  io("until", self.until);
  io("class_size", self.class_size);
  io("max_kbps", self.max_kbps);
  io("site", self.site);
  io("input", self.input);
  io("record", self.record);
  io("state", self.state);
  io("changed_at", self.changed_at);
  io("orders", self.orders);
  io("room", self.room);
}

void fields(auto io, Is<CampusRoom> auto& self) {
  io("name", self.name);
  io("keyed_at", self.keyed_at);
  io("delay_s", self.delay_s);
  io("removed", self.is_removed);
  io("changed_at", self.changed_at);
}

void fields(auto io, Is<EncoderSlot> auto& self) {
  io("address", self.address);
  io("generation", self.generation);
}

void fields(auto io, Is<OpenLecture> auto& self) {
  io("booking", self.booking);
  io("revision", self.plan.revision);
  io("max_kbps", self.plan.max_kbps);
  io("guaranteed_kbps", self.plan.guaranteed_kbps);
  io("booked_seats", self.plan.booked_seats);
  io("relays", self.plan.relays);
  io("reserves", self.plan.reserves);
  io("voters", self.plan.voters);
  io("voter_round", self.plan.voter_round);
  io("encoders", self.plan.encoders);
  io("playout_ms", self.playout_ms);
  io("agents", self.agents);
  io("replaced", self.replaced);
  io("former_voters", self.plan.former_voters);
  io("former_agents", self.former_agents);
  io("voters_named_at", self.voters_named_at);
  io("voters_known_at", self.voters_known_at);
  io("unpaired_round", self.unpaired_round);
  io("recalled", self.plan.is_recalled);
  io("recorders", self.recorders);
  io("unrecorded", self.is_unrecorded);
  io("input_changed_at", self.input_changed_at);
  io("made_longer_at", self.made_longer_at);
  io("switching_since", self.switching_since);
  io("take", self.take);
  io("pause_turns", self.pause_turns);
}

void fields(auto io, Is<RecordingPause> auto& self) {
  io("revision", self.revision);
  io("from", self.from);
  io("until", self.until);
  io("began_earlier", self.began_earlier);
  io("was_lost", self.was_lost);
}

void fields(auto io, Is<ListedHost> auto& self) {
  io("offer", self.offer);
  io("retired", self.is_retired);
  io("kept_percent", self.kept_percent);
}

void fields(auto io, Is<Bulletin> auto& self) {
  io("revision", self.revision);
  io("made_at", self.made_at);
  io("hosts", self.hosts);
  io("lectures", self.lectures);
  io("ended", self.ended);
  io("closed", self.closed);
  io("ends_listed_from", self.ends_listed_from);
  io("revocations", self.revocations);
  io("attendance", self.takes_attendance);
  io("pauses", self.pauses);
  io("retired_lives", self.retired_lives);
  io("secret_lent_from", self.secret_lent_from);
  io("rooms", self.rooms);
  io("room_queues", self.room_queues);
}

void require(bool holds, const char* cause) {
  if (!holds) throw std::invalid_argument(cause);
}

template <typename Value>
json encode(const Value& value) {
  if constexpr (Is<Value, LectureId> || Is<Value, RoomId>) {
    return format_lecture_id(LectureId{raw(value)});
  } else if constexpr (Is<Value, HostId>) {
    return format_host_id(value);
  } else if constexpr (Is<Value, Address>) {
    return format_address(value);
  } else if constexpr (Is<Value, sys_seconds>) {
    return value.time_since_epoch().count();
  } else if constexpr (Is<Value, Orders>) {
    return format_orders(value);
  } else if constexpr (Is<Value, PlannedRelay>) {
    return value.id;
  } else if constexpr (Is<Value, Revocations>) {
    return format_revocations(value);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? encode(*value) : json();
  } else if constexpr (std::is_scalar_v<Value> || Is<Value, std::string>) {
    return value;
  } else if constexpr (requires { typename Value::mapped_type; }) {
    json object = json::object();
    for (const auto& [key, item] : value) object[encode(key).template get<std::string>()] = encode(item);
    return object;
  } else if constexpr (std::ranges::range<Value>) {
    json list = json::array();
    for (const auto& item : value) list.push_back(encode(item));
    return list;
  } else {
    json object = json::object();
    const auto put = [&]<typename Field>(const char* name, const Field& field) {
      if (field != Field{}) object[name] = encode(field);
    };
    fields(put, value);
    return object;
  }
}

template <typename Value>
void decode(const json& from, Value& value) {
  const auto parsed = [&](auto parse) {
    const auto result = parse(from.get_ref<const std::string&>());
    require(result.has_value(), "an id or an address is malformed");
    return *result;
  };
  if constexpr (Is<Value, LectureId> || Is<Value, RoomId>) {
    value = Value{parsed(parse_hex_id)};
  } else if constexpr (Is<Value, HostId>) {
    value = parsed(parse_host_id);
  } else if constexpr (Is<Value, Address>) {
    value = parsed(parse_address);
  } else if constexpr (Is<Value, sys_seconds>) {
    std::uint32_t seconds = 0;
    decode(from, seconds);
    value = sys_seconds(std::chrono::seconds(seconds));
  } else if constexpr (Is<Value, Orders>) {
    value = parse_orders(from.get_ref<const std::string&>());
  } else if constexpr (Is<Value, PlannedRelay>) {
    decode(from, value.id);
  } else if constexpr (Is<Value, Revocations>) {
    value = parsed(parse_revocations);
  } else if constexpr (requires { value.has_value(); }) {
    decode(from, value.emplace());
  } else if constexpr (Is<Value, bool> || Is<Value, double> || Is<Value, std::string>) {
    from.get_to(value);
  } else if constexpr (std::is_scalar_v<Value>) {
    require(from.is_number_unsigned() && json(from.get<Value>()) == from, "a number is out of its range");
    from.get_to(value);
  } else if constexpr (requires { typename Value::mapped_type; }) {
    for (const auto& [name, item] : from.get_ref<const json::object_t&>()) {
      typename Value::key_type key{};
      decode(name, key);
      decode(item, value[key]);
    }
  } else if constexpr (std::ranges::range<Value>) {
    require(from.is_array() && from.size() <= value.max_size(), "a list is none, or is too long");
    for (const json& item : from) decode(item, value.emplace_back());
  } else {
    require(from.is_object(), "an object is expected");
    const auto take = [&](const char* name, auto& field) {
      if (const auto found = from.find(name); found != from.end()) decode(*found, field);
    };
    fields(take, value);
  }
}

template <typename Value>
Value read(std::string_view text) try {
  require(text.size() <= kMaxBulletinBytes, "it is larger than 8 MiB");
  const auto limit_depth = [](int depth, auto /*event*/, auto& /*value*/) {
    require(depth <= kDeepest, "it is nested too deep");
    return true;
  };
  Value value;
  decode(json::parse(text, limit_depth), value);
  return value;
} catch (const json::exception&) {
  throw std::invalid_argument("it is not JSON of the right form");
}

void check(const HostOffer& offer) {
  const auto check_url = [](const char* /*name*/, const std::string& url) {
    require(url.size() <= kMaxContactBytes, "a host's entrance is too long");
  };
  fields(check_url, offer.entrances);
  require(offer.site.size() <= kMaxNameBytes &&
              std::max(offer.contact.size(), offer.machine.size()) <= kMaxContactBytes,
          "a host's site, machine or contact is too long");
  require(offer.egress_mbps >= 0 && offer.egress_mbps <= 1e6 && offer.threads <= 1024 &&
              offer.least_kbps <= 1e6 && offer.ports <= 65'536U - offer.address.port,
          "a host offers more than any has");
}

// It fills in what is written only once.
void complete(const Bulletin& bulletin, LectureId id, OpenLecture& lecture) {
  LecturePlan& plan = lecture.plan;
  plan.id = lecture.booking.id = id;
  plan.stream = lecture.booking.stream;
  plan.is_replaceable = true;
  require(plan.stream.size() <= kMaxNameBytes && are_of_one_stream(id, first_lecture_of(plan.stream)),
          "a lecture is not of its stream");
  require(plan.encoders.size() <= 2 && lecture.agents.size() == plan.encoders.size() &&
              std::max(plan.voters.size(), plan.former_voters.size()) <= wire::kMaxVoters,
          "a lecture has too many encoders or voters");
  require(lecture.playout_ms <= kMaxPlayoutMs, "a playout delay is too long");
  require(plan.guaranteed_kbps <= plan.max_kbps, "a guaranteed rate is over its cap");
  for (PlannedRelay& relay : plan.relays) {
    const auto host = bulletin.hosts.find(host_of(relay.id));
    if (host != bulletin.hosts.end()) relay.address = host->second.offer.address;
  }
}

std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

std::string write_report(const HostReport& report) {
  return dump(encode(report));
}

HostReport read_report(std::string_view json) {
  auto report = read<HostReport>(json);
  check(report.offer);
  require(report.clock_ms / 1000 <= UINT32_MAX, "a clock is out of its range");
  report.fault.resize(std::min(report.fault.size(), kMaxFaultBytes));
  require(report.version.size() <= kMaxNameBytes && report.carried.size() <= 2 * kMaxOpenLectures &&
              std::max(report.encoders.size(), report.room_calls.size()) <= 2 * kMaxOpenLectures,
          "a text or a list is too long");
  return report;
}

std::string write_bulletin(const Bulletin& bulletin) {
  return dump(encode(bulletin));
}

Bulletin read_bulletin(std::string_view json) {
  auto bulletin = read<Bulletin>(json);
  for (auto& [id, host] : bulletin.hosts) {
    host.offer.id = id;
    check(host.offer);
  }
  for (auto& [id, lecture] : bulletin.lectures) complete(bulletin, id, lecture);
  for (auto& [id, booking] : bulletin.closed) booking.id = id;
  return bulletin;
}

}  // namespace holdfast::inline control
