#pragma once

#include <filesystem>

#include "core/fleet/key_vote.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// A VoteNote as a file that is there or not. It needs no sync, since a consent outlasts no reboot.
class VoteFile final : public VoteNote {
 public:
  // `server` is its name on disk. With no `state_dir` it keeps nothing.
  VoteFile(EventLoop& loop, Instant now, const std::string& state_dir, const std::string& server);

  [[nodiscard]] Instant bound_until() const override { return bound_until_; }
  bool keep() override;

 private:
  Instant bound_until_ = kLongAgo;
  bool is_kept_ = false;
  std::optional<SideThread> writer_;
};

}  // namespace holdfast::inline service
