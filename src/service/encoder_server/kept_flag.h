#pragma once

#include <atomic>
#include <filesystem>

#include "service/server/side_thread.h"

namespace holdfast::inline service {

// One bit that outlasts the process, as a file that is there or not. With no path it is not kept.
class KeptFlag {
 public:
  KeptFlag(EventLoop& loop, const std::filesystem::path& path);

  [[nodiscard]] bool is_set() const { return *is_set_; }
  void set(bool is_set);

 private:
  std::shared_ptr<std::atomic<bool>> is_set_ = std::make_shared<std::atomic<bool>>();
  std::optional<SideThread> writer_;
};

}  // namespace holdfast::inline service
