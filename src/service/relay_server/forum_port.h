#pragma once

#include <future>

#include "core/forum/relay_forum.h"
#include "core/host/host.h"
#include "core/relay/link_share.h"
#include "service/admin/admin.h"
#include "service/relay_server/viewer_ports.h"
#include "service/server/side_thread.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// Connects a relay's forums to its viewers, its link and control. It belongs to the loop's thread.
class ForumPort final : private RelayForum::Host {
 public:
  ForumPort(EventLoop& loop, const ServerSettings& settings, const core::Host& host, ViewerPorts& ports);

  // These are as RelayForum's.
  bool take(Instant now, ConnectionId connection, ByteView message);
  void on_viewer_closed(ConnectionId connection) { forum_.on_viewer_closed(connection); }
  void keep_house(Instant now, std::uint64_t news) { forum_.keep_house(now, news); }
  Instant poll(Instant now);

  // For its report. Empty unless posts have long waited for control.
  [[nodiscard]] std::string fault(Instant now) const;
  [[nodiscard]] std::vector<Figure> figures(Instant now) const;

 private:
  class Line;
  using Call = std::packaged_task<std::optional<ForumReply>(Line&)>;

  std::vector<LectureId> lectures() override { return host_.carried(); }
  std::vector<ConnectionId> seats(LectureId lecture) override;
  Instant link_idle_from() override { return link_.idle_from(); }
  void send(Instant now, LectureId lecture, ConnectionId connection, ByteView message) override;
  void call_control(ForumCall call) override;

  EventLoop& loop_;
  ServerSettings settings_;
  const core::Host& host_;
  ViewerPorts& ports_;
  LinkShare link_;
  RelayForum forum_;
  std::shared_ptr<Snapshot<std::shared_ptr<Call>>> call_ =
      std::make_shared<Snapshot<std::shared_ptr<Call>>>();
  std::future<std::optional<ForumReply>> reply_;
  std::optional<SideThread> caller_;  // from the first call on
};

}  // namespace holdfast::inline service
