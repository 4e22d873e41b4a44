#pragma once

#include "service/server/kept_text.h"
#include "transport/srt/srt_door.h"

namespace holdfast::inline service {

// The calls that a process serves, for the next one to hang up on. Without it they only take longer to end.
class CallFile {
 public:
  CallFile(EventLoop& loop, const std::filesystem::path& path) : text_(loop, path) {}

  [[nodiscard]] ServedCalls kept() const;
  void keep(const ServedCalls& calls);

 private:
  KeptText text_;
};

}  // namespace holdfast::inline service
