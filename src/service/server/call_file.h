#pragma once

#include <filesystem>

#include "service/server/side_thread.h"
#include "service/server/snapshot.h"
#include "transport/srt/srt_door.h"

namespace holdfast::inline service {

// The calls that a process serves, for the next one to hang up on. Without it they only take longer to end,
// so no failure to read or write it is an error.
class CallFile {
 public:
  CallFile(EventLoop& loop, const std::filesystem::path& path);

  [[nodiscard]] ServedCalls kept() const { return calls_->get(); }
  void keep(ServedCalls calls);

 private:
  std::shared_ptr<Snapshot<ServedCalls>> calls_ = std::make_shared<Snapshot<ServedCalls>>();
  SideThread writer_;
};

}  // namespace holdfast::inline service
