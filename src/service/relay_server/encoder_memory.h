#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// Where a relay last found each encoder, on its disk. If a name has been pointed elsewhere while it was down,
// it can then ask both hosts, as a running relay does, and takes no second stream.
class EncoderMemory {
 public:
  // With an empty `file` it keeps nothing. `names` are as in fleet.encoder.
  EncoderMemory(EventLoop& loop, const std::filesystem::path& file, std::vector<std::string> names);

  // In place of those that are `named` now, as far as it knows any.
  [[nodiscard]] std::vector<Address> recall(std::vector<Address> named) const;
  void keep(const std::vector<Address>& hosts);

 private:
  struct File;

  std::vector<std::string> names_;
  std::shared_ptr<File> file_;
  std::optional<SideThread> writer_;
};

}  // namespace holdfast::inline service
