#include "service/relay_server/recorder_route.h"

#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"
#include "service/access/ticket.h"

namespace holdfast::inline service {

HttpResponse name_recorders(const HttpRequest& request, const Bulletin* bulletin,
                            const std::vector<ListedRecorder>& listed) {
  nlohmann::json body{{"recording", !listed.empty()}, {"recorders", nlohmann::json::array()}};
  if (bulletin == nullptr) {
    for (const ListedRecorder& recorder : listed) body["recorders"].push_back(recorder.url);
  } else {
    const std::string stream = claimed_stream(request.query("ticket")).value_or("");
    const auto open = bulletin->lectures.lower_bound(first_lecture_of(stream));
    const bool is_on =
        open != bulletin->lectures.end() && open->second.booking.stream == stream && open->second.is_lit();
    const bool is_named = is_on && format_lecture_id(open->first) == request.query("lecture");
    body["recording"] = is_on;
    for (const auto& [id, host] : bulletin->hosts) {
      if (id.kind == HostKind::kRecorder && !request.query("lecture").empty()) body["may_change"] = true;
      if (id.kind == HostKind::kRecorder &&
          (!is_named || std::ranges::count(open->second.recorders, id.number) > 0))
        body["recorders"].push_back(host.offer.contact);
    }
  }
  return {200,
          "application/json",
          body.dump(),
          {{"Access-Control-Allow-Origin", "*"}, {"Cache-Control", "no-store"}}};
}

}  // namespace holdfast::inline service
