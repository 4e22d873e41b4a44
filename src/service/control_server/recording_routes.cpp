#include "service/control_server/recording_routes.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "core/wire/lecture_id.h"
#include "service/control_server/requests.h"
#include "service/control_server/routes.h"
#include "service/recording_orders/give_order.h"
#include "service/server/log.h"
#include "service/server/once_ready.h"
#include "transport/net/addresses.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

using Kind = RecordingOrder::Kind;

constexpr long kMostOrdersAtOnce = 32;

RecordingOrder read_order(const HttpRequest& request) {
  const std::filesystem::path path(request.path());
  const std::map<std::string, Kind> kinds{{"cut", Kind::kCut}, {"hide", Kind::kHide}, {"show", Kind::kShow}};
  const auto lecture = parse_hex_id(path.parent_path().filename().string());
  if (!lecture || !kinds.contains(path.filename()) || path.parent_path().parent_path() != "/recordings")
    throw ApiRefusal(404, "no such page");
  RecordingOrder order{LectureId{*lecture}, kinds.at(path.filename())};
  if (order.kind != Kind::kCut) return order;
  constexpr std::array<std::string_view, 2> kFields{"from", "until"};
  const Cell cell = read_object(request.body, kFields);
  order.from = parse_played_time(cell("from"));
  order.until = parse_played_time(cell("until"));
  order.goes_anyway = request.query("anyway") == "1";
  return order;
}

HttpResponse answer(const ServerSettings& settings, const std::map<std::string, std::string>& recorders,
                    const HttpRequest& request) try {
  const OrderOutcome outcome = give_order(recorders, settings, read_order(request));
  log_event(LogLevel::kInfo, "recording ordered",
            {{"path", std::string(request.path())}, {"confirmed", outcome.confirmed.size()}});
  if (outcome.confirmed.empty()) return plain(503, "no recorder that has that recording has confirmed it");
  HttpResponse response = api_response({{"confirmed", outcome.confirmed}, {"waiting", outcome.waiting}});
  if (!outcome.waiting.empty()) response.status = 202;
  return response;
} catch (const ApiRefusal& refusal) {
  return plain(refusal.status, refusal.line);
} catch (const NoSuchRecording& error) {
  return plain(404, error.what());
} catch (const UnsureTimes& error) {
  return plain(409, error.what());
} catch (const std::invalid_argument& error) {
  return plain(400, error.what());
}

}  // namespace

HttpResponse route_recordings(const ServerSettings& settings, const Bulletin& bulletin,
                              const HttpRequest& request) {
  static const auto under_way = std::make_shared<int>();  // each thread holds it
  std::map<std::string, std::string> recorders;
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == HostKind::kRecorder) recorders[format_host_id(id)] = format_address(host.offer.address);
  }
  // It has just started, perhaps.
  if (recorders.empty()) return plain(503, "it knows of no recorder");
  std::packaged_task<HttpResponse()> task([=] { return answer(settings, recorders, request); });
  const std::shared_future<HttpResponse> response = task.get_future();
  const auto start = [&] {
    std::thread([work = std::move(task), counted = under_way]() mutable { work(); }).detach();
  };
  if (under_way.use_count() > kMostOrdersAtOnce || !try_to_start(start))
    return plain(503, "too many orders wait for the recorders already");
  return once_ready(response);
}

}  // namespace holdfast::inline service
