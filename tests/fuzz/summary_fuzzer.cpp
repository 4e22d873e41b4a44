#include "service/campus/campus_report.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  const Instant now;
  const RosterLecture lecture{
      .stream = "law", .state = RosterLecture::State::kOpen, .encoders = {{1, "host"}}};
  CampusWatch watch(now);
  watch.observe(
      now, {},
      {.hosts = {{.role = RosterHost::Role::kRelay, .id = 1, .silence = 0s}}, .lectures = {lecture}});
  watch.hear(now, lecture, "host", read_summary({reinterpret_cast<const char*>(data), size}));
  campus_status_json(watch);
  campus_metrics(watch);
  return 0;
}
