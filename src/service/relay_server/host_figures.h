#pragma once

#include <filesystem>
#include <memory>

#include "core/relay/admission/link_gauge.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// What a relay knows of its host's CPU and link before its first viewer comes. It keeps what they have shown
// under load in a file, which it can do without.
class HostFigures {
 public:
  struct Host {
    std::uint32_t threads = 1;
    double egress_mbps = 0;
    double rehearsed_slowness = 1;
  };

  // `file` may be empty.
  HostFigures(EventLoop& loop, Instant now, const std::filesystem::path& file, Host host);

  // For a new CpuGauge.
  [[nodiscard]] double slowness() const { return slowness_; }
  [[nodiscard]] const std::shared_ptr<LinkGauge>& link_gauge() const { return link_gauge_; }

  // Stores the figures if they have changed.
  void keep(Instant now, double slowness);

 private:
  struct File;

  void recall(Instant now);

  Host host_;
  double slowness_;
  std::shared_ptr<LinkGauge> link_gauge_;
  LinkGauge::Figure kept_link_;
  std::shared_ptr<File> file_;
  SideThread writer_;
};

}  // namespace holdfast::inline service
