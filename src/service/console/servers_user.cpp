#include "service/console/servers_user.h"

#include <grp.h>
#include <pwd.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <future>

#include "service/config/load.h"

namespace holdfast::inline service {

bool is_hidden_from_servers(const std::filesystem::path& config) {
  if (std::error_code missing; !std::filesystem::equivalent(config, kInstalledConfig, missing)) return false;
  passwd user{};
  passwd* found = nullptr;
  std::array<char, 4096> texts{};
  if (getpwnam_r("holdfast", &user, texts.data(), texts.size(), &found) != 0 || found == nullptr)
    return false;
  std::array<gid_t, 256> groups{};
  int count = groups.size();
  if (getgrouplist(user.pw_name, user.pw_gid, groups.data(), &count) < 0) return false;
  // The kernel judges, so that folders, links and ACLs count. These calls change only the thread that makes
  // them.
  const auto is_refused = [&] {
    if (syscall(SYS_setgroups, count, groups.data()) != 0) return false;
    setfsgid(user.pw_gid);
    setfsuid(user.pw_uid);
    return !std::ifstream(kInstalledConfig);
  };
  return std::async(std::launch::async, is_refused).get();
}

}  // namespace holdfast::inline service
