#include "service/ingest/page_entrance.h"

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"
#include "transport/srt/page_messages.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kRound = 50ms;
constexpr std::uint32_t kPiecesToAnAck = 4;
// Hosts' clocks differ by less. Nobody could take over from a claim that lay far ahead.
constexpr Duration kLatestClaim = 1min;

// The key is the credential, and the page comes from a relay.
HttpResponse to_any_page(int status, std::string body, std::string type = "text/plain; charset=utf-8") {
  return {.status = status,
          .content_type = std::move(type),
          .body = std::move(body) + '\n',
          .headers = {{"Access-Control-Allow-Origin", "*"}, {"Cache-Control", "no-store"}}};
}

bool shuts_out_any(const Revocations& revocations, const std::vector<RevocationId>& ids) {
  return std::ranges::any_of(ids, [&](RevocationId id) { return revocations.shuts_out(id); });
}

}  // namespace

PageEntrance::PageEntrance(const Address& listen, HttpsIdentity identity, const ServerSettings& settings,
                           Reception& reception)
    : reception_(reception),
      desk_(settings, reception),
      server_({.listen = listen,
               .handler = [this](const HttpRequest& request) { return answer(request); },
               .websockets = this,
               .identity = std::move(identity),
               .max_connections = 2 * kMostLinksOfACall * Reception::kMaxCalls,
               .messages_per_second = kMostPiecesASecond}) {}

void PageEntrance::shut_out(const std::shared_ptr<const Revocations>& revocations) {
  revocations_.publish(revocations);
  const std::scoped_lock lock(mutex_);
  for (auto each = links_.begin(); each != links_.end();) {
    const auto& [connection, link] = *each++;
    if (shuts_out_any(*revocations, link.ids)) hang_up(connection);
  }
}

tl::expected<PageEntrance::Presenter, HttpResponse> PageEntrance::admit(const HttpRequest& request) const {
  const LectureId lecture{parse_hex_id(request.query("lecture")).value_or(0)};
  const auto ids = ids_in_page_key(reception_.secret_of(lecture), lecture, request.query("key"));
  if (!ids) return tl::unexpected(to_any_page(403, "this needs a lecture and its presenter's key"));
  if (ids->empty()) return Presenter{lecture};
  const std::shared_ptr<const Revocations> revocations = revocations_.get();
  if (!revocations) return tl::unexpected(to_any_page(503, "this host has not yet heard who is revoked"));
  if (shuts_out_any(*revocations, *ids)) return tl::unexpected(to_any_page(410, "that link is revoked"));
  return Presenter{lecture, *ids};
}

HttpResponse PageEntrance::answer(const HttpRequest& request) {
  const auto presenter = admit(request);
  if (!presenter) return presenter.error();
  const LectureId lecture = presenter->lecture;
  const std::string route = request.method + ' ' + std::string(request.path());
  if (route == "GET /lecture") return to_any_page(200, desk_.describe(lecture), "application/json");
  if (route != "POST /end" && route != "POST /start") return to_any_page(404, "no such page");
  if (!reception_.bulletin()->lectures.contains(lecture)) return to_any_page(409, "that lecture is not open");
  const char* start = request.query("by") == "page" ? "start-page" : "start";
  desk_.pass_on(lecture, route == "POST /end" ? "end" : start);
  return to_any_page(202, "the control service is asked");
}

HttpResponse PageEntrance::on_upgrade(ConnectionId connection, const HttpRequest& request) {
  const auto presenter = admit(request);
  if (!presenter) return presenter.error();
  const LectureId lecture = presenter->lecture;
  if (request.path() != "/send") return to_any_page(404, "no such page");
  const CallKind kind{parse_hex_id(request.query("run")).value_or(0),
                      parse_hex_id(request.query("claim")).value_or(0)};
  const auto latest = (std::chrono::system_clock::now() + kLatestClaim).time_since_epoch() / 1ms;
  if (!kind.is_page() || std::cmp_greater(kind.claim, latest))
    return to_any_page(400, "this needs a run, and a claim that is not in the future");

  const std::scoped_lock lock(mutex_);
  auto call = std::ranges::find_if(
      calls_, [&](const PageCall& each) { return each.lecture == lecture && each.kind == kind; });
  if (call == calls_.end()) {
    // A page cannot read this answer, so it is told of any other refusal in a message.
    if (const auto refusal = reception_.screen(lecture); refusal == Reception::Refusal::kTooManyCalls)
      return to_any_page(429, std::string(Reception::explain(*refusal)));
    log_call(lecture, "comes from " + format_ip(request.peer) + ", as the presenter's page");
    call = calls_.insert(
        call, {lecture, kind, std::make_unique<LectureFeed>(reception_, lecture, request.peer, kind)});
  }
  if (call->links.size() == kMostLinksOfACall) hang_up(call->links.front());
  call->links.push_back(connection);
  links_[connection] = {&*call, presenter->ids};
  return {};
}

void PageEntrance::on_message(ConnectionId connection, ByteView message) {
  const std::scoped_lock lock(mutex_);
  const auto found = links_.find(connection);
  if (found == links_.end()) return;
  Link& link = found->second;
  const std::optional<PagePiece> piece = PagePiece::read(message);
  if (!piece) return hang_up(connection);
  link.call->feed->pass_on(message);
  if (++link.pieces % kPiecesToAnAck != 0 && piece->index + 1 != piece->count) return;
  server_.send(connection, {}, wire::write(PageAck{link.pieces}).view());
  server_.flush();
}

void PageEntrance::on_closed(ConnectionId connection) {
  const std::scoped_lock lock(mutex_);
  forget(connection);
}

void PageEntrance::forget(ConnectionId connection) {
  if (const auto link = links_.extract(connection)) std::erase(link.mapped().call->links, connection);
}

void PageEntrance::hang_up(ConnectionId connection) {
  server_.close(connection);
  forget(connection);
}

void PageEntrance::tend(PageCall& call) {
  const std::vector<Bytes> receipts = call.feed->take_replies();
  const std::optional<Reception::Refusal> refusal = call.feed->pass_on({});
  for (const ConnectionId link : std::vector(call.links)) {
    if (links_.at(link).pieces == 0) continue;  // it may not be open yet
    for (const Bytes& receipt : receipts) server_.send(link, {}, receipt);
    if (!refusal) continue;
    server_.send(link, {}, wire::write(PageRefusal{raw(*refusal)}).view());
    hang_up(link);
  }
}

void PageEntrance::run(const std::stop_token& stop) {
  FeedEndings endings;
  while (sleep_until(stop, monotonic_now() + kRound)) {
    const std::scoped_lock lock(mutex_);
    for (PageCall& call : calls_) {
      tend(call);
      if (call.links.empty()) endings.add(std::move(call.feed));
    }
    calls_.remove_if([](const PageCall& call) { return call.links.empty(); });
    server_.flush();
  }
}

}  // namespace holdfast::inline service
