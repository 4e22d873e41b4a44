#pragma once

#include "service/ingest/lecture_desk.h"
#include "service/ingest/lecture_feed.h"
#include "service/server/snapshot.h"
#include "transport/http/server.h"

namespace holdfast::inline service {

// Where the presenter's page sends its pieces, by WebSocket, and asks about its lecture. Every request needs
// that lecture's key, or that of one of its instructors.
class PageEntrance final : private WebSocketListener {
 public:
  // A page has two. Beyond this the oldest is closed, which a page that dialled again has left behind.
  static constexpr std::size_t kMostLinksOfACall = 4;
  // About 38 Mbit/s. Further ones are read in the next second.
  static constexpr int kMostPiecesASecond = 4000;

  // Listens at once, or throws std::system_error. With no `identity` it is plain HTTP.
  PageEntrance(const Address& listen, HttpsIdentity identity, const ServerSettings& settings,
               Reception& reception);

  [[nodiscard]] std::uint16_t port() const { return server_.port(); }
  void set_identity(HttpsIdentity identity) { server_.set_identity(std::move(identity)); }
  // Until the first call it takes no instructor's key.
  void shut_out(const std::shared_ptr<const Revocations>& revocations);

 private:
  struct PageCall {
    LectureId lecture{};
    CallKind kind;
    std::unique_ptr<LectureFeed> feed;
    std::vector<ConnectionId> links;  // oldest first
  };
  struct Link {
    PageCall* call = nullptr;
    std::vector<RevocationId> ids;
    std::uint32_t pieces = 0;
  };
  struct Presenter {
    LectureId lecture{};
    std::vector<RevocationId> ids;
  };

  [[nodiscard]] tl::expected<Presenter, HttpResponse> admit(const HttpRequest& request) const;
  HttpResponse answer(const HttpRequest& request);
  HttpResponse on_upgrade(ConnectionId connection, const HttpRequest& request) override;
  void on_opened(ConnectionId /*connection*/) override {}
  void on_message(ConnectionId connection, ByteView message) override;
  void on_closed(ConnectionId connection) override;
  // These three need the lock.
  void forget(ConnectionId connection);
  void hang_up(ConnectionId connection);
  void tend(PageCall& call);
  void run(const std::stop_token& stop);

  Reception& reception_;
  Snapshot<std::shared_ptr<const Revocations>> revocations_;
  LectureDesk desk_;
  std::mutex mutex_;  // also for the server's one sender
  std::list<PageCall> calls_;
  std::map<ConnectionId, Link> links_;
  HttpServer server_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline service
