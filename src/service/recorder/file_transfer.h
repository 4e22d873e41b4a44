#pragma once

#include <filesystem>

#include "service/fetch/admin_call.h"
#include "service/settings/recorder_settings.h"

namespace holdfast::inline service {

// How to call another recorder. Each call throws std::runtime_error if it fails.
class TwinPort {
 public:
  TwinPort(const std::string& address, const ServerSettings& settings);

  std::string call(HttpClient& client, const std::string& path, std::string body = "",
                   Duration timeout = 5s) const;
  // Brings `folder` up to that copy of the other's, or with copy 0 up to its archive's files.
  void fetch_files(HttpClient& client, LectureId lecture, std::uint32_t copy,
                   const std::filesystem::path& folder) const;

 private:
  AdminPort port_;
  std::string proof_;
};

// The next few megabytes for one who has what `request` lists. Nothing once it has all.
std::string give_files(const std::filesystem::path& folder, bool is_copy, const std::string& request);

}  // namespace holdfast::inline service
