#include "service/control_server/recording_routes.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "core/wire/lecture_id.h"
#include "service/control_server/requests.h"
#include "service/control_server/routes.h"
#include "service/recording_note/recording_note.h"
#include "service/recording_orders/give_order.h"
#include "service/server/log.h"
#include "service/server/once_ready.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

using Kind = RecordingOrder::Kind;

constexpr long kMostOrdersAtOnce = 32;
constexpr Duration kLongestWaitForTheDatabase = 6s;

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

// If every recorder has an order, it holds without the database.
HttpResponse once_stored(const OrderOutcome& outcome, const HttpResponse& stored, Instant deadline) {
  if (stored.later && monotonic_now() < deadline)
    return {.later = [=] { return once_stored(outcome, stored.later(), deadline); }};
  HttpResponse response = api_response({{"confirmed", outcome.confirmed}, {"waiting", outcome.waiting}});
  if (outcome.waiting.empty()) return response;
  if (stored.later || stored.status != 200) {
    return plain(503, outcome.waiting.begin()->first +
                          " has not confirmed it, and it could not be stored for that one; repeat this");
  }
  response.status = 202;
  return response;
}

HttpResponse answer(const ServerSettings& settings, const std::map<std::string, std::string>& recorders,
                    const HttpRequest& request, const HttpHandler& store) try {
  const OrderOutcome outcome = give_order(recorders, settings, read_order(request));
  log_event(LogLevel::kInfo, "recording ordered",
            {{"path", std::string(request.path())}, {"confirmed", outcome.confirmed.size()}});
  if (outcome.confirmed.empty()) return plain(503, "no recorder that has that recording has confirmed it");
  const HttpRequest to_store{
      .method = "POST", .target = "/orders", .body = write_orders(outcome.given), .is_abandoned = [] {
        return false;
      }};
  const Instant deadline = monotonic_now() + kLongestWaitForTheDatabase;
  return {.later = [=] { return once_stored(outcome, store(to_store), deadline); }};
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
                              const HttpRequest& request, const HttpHandler& store) {
  static const auto under_way = std::make_shared<int>();  // each thread holds it
  std::map<std::string, std::string> recorders;
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == HostKind::kRecorder) recorders[format_host_id(id)] = format_address(host.offer.address);
  }
  // It has just started, perhaps.
  if (recorders.empty()) return plain(503, "it knows of no recorder");
  std::packaged_task<HttpResponse()> task([=] { return answer(settings, recorders, request, store); });
  const std::shared_future<HttpResponse> response = task.get_future();
  const auto start = [&] {
    std::thread([work = std::move(task), counted = under_way]() mutable { work(); }).detach();
  };
  if (under_way.use_count() > kMostOrdersAtOnce || !try_to_start(start))
    return plain(503, "too many orders wait for the recorders already");
  return once_ready(response);
}

// Each cut is a row, since an order names all the earlier ones again.
HttpResponse store_orders(Catalogue& catalogue, const std::string& body) try {
  std::vector<Database::Row> rows;
  for (auto [lecture, orders] : read_orders(body)) {
    for (const Cut& cut : std::exchange(orders.cuts, {}))
      rows.push_back({write_orders({{lecture, {.cuts = {cut}}}})});
    if (orders != RecordingOrders{}) rows.push_back({write_orders({{lecture, orders}})});
  }
  catalogue.transact([&] { catalogue.recording_orders().take_rows(rows); });
  catalogue.await_standby();
  return plain(200, "stored");
} catch (const std::invalid_argument& error) {
  return plain(400, error.what());
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "change not stored", {{"path", "/orders"}, {"cause", error.what()}});
  return plain(503, error.what());
}

HttpResponse list_orders(Catalogue& catalogue, const std::string& known) try {
  const std::string edition = catalogue.recording_orders().count();
  return {.body = edition == known ? "" : edition + '\n' + catalogue.recording_orders().all()};
} catch (const std::runtime_error& error) {
  return plain(503, error.what());
}

}  // namespace holdfast::inline service
