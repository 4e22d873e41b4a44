#pragma once

#include <filesystem>

#include "service/server/side_thread.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// What a process leaves for the next one, which can do without it. So no failure to read or write it is an
// error.
class KeptText {
 public:
  enum class Outlasts : std::uint8_t { kProcess, kPowerCut };

  KeptText(EventLoop& loop, const std::filesystem::path& path, Outlasts outlasts = Outlasts::kProcess);

  [[nodiscard]] std::string kept() const { return text_->get(); }
  void keep(std::string text);

 private:
  std::shared_ptr<Snapshot<std::string>> text_ = std::make_shared<Snapshot<std::string>>();
  SideThread writer_;
};

}  // namespace holdfast::inline service
