#include "lab/trial/hub_survey.h"

#include <sstream>

namespace holdfast::inline lab {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr Duration kListeningTime = 5ms;

RelayWork read_work(const std::string& metrics) {
  RelayWork work;
  std::istringstream lines(metrics);
  for (std::string name, rest; lines >> name && std::getline(lines, rest);) {
    if (name == "holdfast_relay_children") work.relays = std::stoul(rest);
    if (name == "holdfast_relay_members" || name == "holdfast_relay_guests") work.viewers += std::stoul(rest);
  }
  return work;
}

}  // namespace

void HubSurvey::refresh(TrueTime now) {
  if (now >= next_round_) {
    next_round_ = now + kLead;
    for (const RelayPlan& relay : world_.relays()) {
      if (!fleet_.is_running(Party::relay(relay.id))) continue;
      const Address admin = fleet_.admin_address(Party::relay(relay.id));
      client_.get({.address = admin, .place = {format_ip(admin), admin.port}, .path = "/metrics"},
                  kAnswerTime, [this, id = relay.id](int status, const std::string& body) {
                    if (status == 200) work_[id] = read_work(body);
                  });
    }
  }
  client_.run_for(kListeningTime);
}

RelayId HubSurvey::hub() {
  client_.poll();
  return choose_hub(world_, [&](RelayId relay) {
    return fleet_.is_running(Party::relay(relay)) ? work_[relay] : RelayWork{};
  });
}

}  // namespace holdfast::inline lab
