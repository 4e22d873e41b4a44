#include "service/agent/duty.h"

#include <sys/socket.h>

#include <nlohmann/json.hpp>

namespace holdfast::inline service {

Bulletin excerpt_for(const OpenLecture& lecture, const Bulletin& bulletin) {
  Bulletin excerpt{.revision = lecture.plan.revision, .made_at = bulletin.made_at};
  excerpt.lectures[lecture.plan.id] = lecture;
  for (const PlannedRelay& relay : lecture.plan.relays) {
    if (const auto host = bulletin.hosts.find(host_of(relay.id)); host != bulletin.hosts.end())
      excerpt.hosts.insert(*host);
  }
  return excerpt;
}

std::string write_duty(const Duty& duty) {
  nlohmann::json json{{"fleet_secret", duty.server.fleet_secret},
                      {"input_secret", duty.server.input_secret},
                      {"admin_token", duty.server.admin_token},
                      {"records", duty.server.records},
                      {"log_level", duty.server.log_level},
                      {"site", duty.site},
                      {"threads", duty.threads},
                      {"slot", duty.slot},
                      {"on_the_record_ms", duty.on_the_record_for / 1ms},
                      {"bulletin", write_bulletin(duty.bulletin)}};
  if (duty.playout_ms) json["playout_ms"] = *duty.playout_ms;
  json["time_told"] = duty.is_time_told;
  if (duty.campus_origin) json["campus_origin_ms"] = duty.campus_origin->time_since_epoch() / 1ms;
  return json.dump();
}

Duty read_duty(std::string_view json) try {
  const nlohmann::json read = nlohmann::json::parse(json);
  Duty duty;
  read.at("fleet_secret").get_to(duty.server.fleet_secret);
  duty.server.input_secret = read.value("input_secret", "");
  read.at("admin_token").get_to(duty.server.admin_token);
  read.at("records").get_to(duty.server.records);
  read.at("log_level").get_to(duty.server.log_level);
  read.at("site").get_to(duty.site);
  const auto count = [&](const char* name) {
    return static_cast<std::uint32_t>(read.at(name).get_ref<const nlohmann::json::number_unsigned_t&>());
  };
  duty.threads = count("threads");
  duty.slot = count("slot");
  if (read.contains("on_the_record_ms")) duty.on_the_record_for = count("on_the_record_ms") * 1ms;
  if (read.contains("playout_ms")) duty.playout_ms = count("playout_ms");
  if (read.contains("campus_origin_ms")) {
    constexpr std::int64_t kFarthest = std::int64_t{1} << 44;
    duty.campus_origin =
        CampusTime(std::clamp(read.at("campus_origin_ms").get<std::int64_t>(), -kFarthest, kFarthest) * 1ms);
  }
  duty.is_time_told = read.value("time_told", false);
  duty.bulletin = read_bulletin(read.at("bulletin").get<std::string>());
  if (duty.bulletin.lectures.size() != 1 || duty.slot > 1 || duty.lecture().plan.encoders.size() != 2 ||
      duty.lecture().replaced.size() != 2)
    throw std::invalid_argument("a duty must name one of the two slots of one lecture");
  return duty;
} catch (const nlohmann::json::exception&) {
  // Its text may quote a secret.
  throw std::invalid_argument("this is no duty");
}

bool DutyLine::send(ByteView message) const {
  return ::send(socket_.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

std::string DutyLine::receive() const {
  const ssize_t size = recv(socket_.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return {};
  std::string message(static_cast<std::size_t>(size), '\0');
  return recv(socket_.get(), message.data(), message.size(), 0) == size ? message : "";
}

}  // namespace holdfast::inline service
