#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "service/control_server/board.h"
#include "service/settings/control_settings.h"

namespace holdfast::inline service {

// Lectures and hosts as the API gives them.
class Descriptions {
 public:
  Descriptions(sys_seconds now, const CampusView& view);

  [[nodiscard]] nlohmann::ordered_json lecture(const BookedLecture& booking) const;
  [[nodiscard]] nlohmann::ordered_json keys(const BookedLecture& booking,
                                            const ControlSettings& settings) const;
  [[nodiscard]] nlohmann::ordered_json host(const HeardHost& host) const;
  [[nodiscard]] const char* state_of(const BookedLecture& booking) const;

 private:
  sys_seconds now_;
  const CampusView& view_;
  std::set<LectureId> carried_;
  std::set<LectureId> with_source_;
  std::multimap<LectureId, std::pair<std::uint32_t, const EncoderReport*>> encoders_;  // with their agents
};

// What a sender may call at that host, for a lecture or a room.
std::vector<std::string> ways_in(const HostOffer& ingest, const std::string& name, const std::string& key);

}  // namespace holdfast::inline service
