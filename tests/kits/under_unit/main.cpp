// under-unit UNIT_FILE FOLDER COMMAND...
// Becomes the command, with the restrictions that systemd gives that unit. FOLDER stands for the unit's
// StateDirectory, and its owner for the unit's User. Without root, only limits and system calls are
// restricted.

#include <fcntl.h>
#include <grp.h>
#include <linux/capability.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>
#include <vector>

// NOLINTBEGIN(*-vararg)
namespace {

namespace fs = std::filesystem;

int check(long result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return static_cast<int>(result);
}

// Each key is taken once, so that one which nothing applies is noticed.
class Unit {
 public:
  explicit Unit(const fs::path& file) {
    std::ifstream lines(file);
    std::string section;
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with('[')) section = line;
      const std::size_t equals = line.find('=');
      if (section == "[Service]" && !line.starts_with('#') && equals != std::string::npos)
        values_[line.substr(0, equals)] = line.substr(equals + 1);
    }
    if (values_.empty()) throw std::runtime_error("no unit in " + file.string());
    for (const char* no_restriction :
         {"Type", "User", "SupplementaryGroups", "ExecStart", "ExecReload", "KillMode", "OOMPolicy",
          "Restart", "RestartSec", "RestartForceExitStatus", "StateDirectory", "StateDirectoryMode"})
      values_.erase(no_restriction);
  }

  std::string take(const std::string& key, const std::string& otherwise = "") {
    const auto found = values_.extract(key);
    return found ? found.mapped() : otherwise;
  }

  bool says(const std::string& key, const std::string& value = "yes") {
    return values_.contains(key) && values_[key] == value && values_.erase(key) > 0;
  }

  // A bit for each of its words.
  std::uint64_t take_set(const std::string& key, const std::map<std::string, int>& numbers,
                         std::uint64_t otherwise) {
    if (!values_.contains(key)) return otherwise;
    std::istringstream words(take(key));
    std::uint64_t bits = 0;
    for (std::string word; words >> word;) bits |= std::uint64_t{1} << numbers.at(word);
    return bits;
  }

  void expect_no_more() const {
    if (!values_.empty()) throw std::runtime_error("it cannot apply " + values_.begin()->first);
  }

 private:
  std::map<std::string, std::string> values_;
};

bool has(std::uint64_t bits, int number) {
  return ((bits >> number) & 1) != 0;
}

class Files {
 public:
  // `seen` stay readable wherever they are, since the program and the tests' inputs are not installed.
  Files(Unit& unit, const std::vector<fs::path>& seen, const fs::path& folder) {
    for (const fs::path& path : seen) kept_.emplace_back(path, false);
    if (unit.says("ProtectSystem", "strict")) {
      is_strict_ = true;
      for (const char* path : {"/dev", "/proc", "/sys"}) kept_.emplace_back(path, true);
    }
    if (unit.says("ProtectHome")) {
      for (const char* path : {"/home", "/root", "/run/user"}) emptied_.emplace_back(path, false);
    }
    if (unit.says("PrivateTmp")) {
      for (const char* path : {"/tmp", "/var/tmp"}) emptied_.emplace_back(path, true);
    }
    if (unit.says("PrivateDevices")) {
      std::erase(kept_, Place{"/dev", true});
      emptied_.emplace_back("/dev", false);
      for (const char* name :
           {"null", "zero", "full", "random", "urandom", "shm", "fd", "stdin", "stdout", "stderr"})
        kept_.emplace_back(fs::path("/dev") / name, true);
    }
    if (unit.says("ProtectKernelTunables")) {
      for (const char* path : {"/proc/sys", "/sys"}) kept_.emplace_back(path, false);
    }
    if (unit.says("ProtectControlGroups")) kept_.emplace_back("/sys/fs/cgroup", false);
    kept_.emplace_back(folder, true);
    for (auto* places : {&kept_, &emptied_})
      std::erase_if(*places, [](const Place& each) { return access(each.first.c_str(), F_OK) != 0; });
  }

  void restrict() const {
    check(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "a namespace of its own");
    std::vector<int> trees;
    trees.reserve(kept_.size());
    for (const auto& [path, is_writable] : kept_) {
      trees.push_back(
          check(open_tree(AT_FDCWD, path.c_str(),
                          OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE | AT_SYMLINK_NOFOLLOW),
                path));
      if (!is_writable) make_read_only(trees.back(), "", AT_EMPTY_PATH | AT_RECURSIVE);
    }
    if (is_strict_) make_read_only(AT_FDCWD, "/", AT_RECURSIVE);
    for (const auto& [path, is_writable] : emptied_)
      check(mount("tmpfs", path.c_str(), "tmpfs", 0, nullptr), path);
    for (std::size_t i = 0; i < trees.size(); ++i) attach(trees[i], kept_[i].first);
    for (const auto& [path, is_writable] : emptied_) {
      if (!is_writable) make_read_only(AT_FDCWD, path, 0);
    }
  }

 private:
  using Place = std::pair<fs::path, bool>;  // and whether it is writable

  static void make_read_only(int folder, const fs::path& path, unsigned flags) {
    mount_attr change{.attr_set = MOUNT_ATTR_RDONLY};
    check(mount_setattr(folder, path.c_str(), flags, &change, sizeof change), "read-only " + path.string());
  }

  static void attach(int tree, const fs::path& path) {
    struct stat kind{};
    check(fstat(tree, &kind), path);
    S_ISDIR(kind.st_mode) ? void(fs::create_directories(path)) : void(std::ofstream(path));
    check(move_mount(tree, "", AT_FDCWD, path.c_str(), MOVE_MOUNT_F_EMPTY_PATH), path);
  }

  bool is_strict_ = false;
  std::vector<Place> kept_;
  std::vector<Place> emptied_;
};

void become_owner_of(const fs::path& folder, std::uint64_t bounds, std::uint64_t ambient) {
  struct stat owner{};
  check(stat(folder.c_str(), &owner), folder);
  for (int each = 0; prctl(PR_CAPBSET_READ, each) >= 0; ++each) {
    if (!has(bounds, each)) check(prctl(PR_CAPBSET_DROP, each), "CapabilityBoundingSet");
  }
  if (owner.st_uid != geteuid()) {
    check(prctl(PR_SET_KEEPCAPS, 1), "User");
    check(setgroups(0, nullptr), "User");
    check(setgid(owner.st_gid), "User");
    check(setuid(owner.st_uid), "User");
  }
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  const auto low = static_cast<std::uint32_t>(ambient);
  const std::array<__user_cap_data_struct, 2> sets{{{low, low, low}}};
  check(syscall(SYS_capset, &header, sets.data()), "AmbientCapabilities");
  for (int each = 0; each <= CAP_LAST_CAP; ++each) {
    if (has(ambient, each))
      check(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, each, 0, 0), "AmbientCapabilities");
  }
}

scmp_filter_ctx filter_of(Unit& unit) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  const auto refuse = [&](const char* call, int error, const std::vector<scmp_arg_cmp>& when = {}) {
    check(seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(error), seccomp_syscall_resolve_name(call),
                                 when.size(), when.data()),
          call);
  };
  const auto with_bits = [](unsigned argument, scmp_datum_t bits) {
    return std::vector{scmp_arg_cmp{argument, SCMP_CMP_MASKED_EQ, bits, bits}};
  };
  const std::uint64_t families = unit.take_set(
      "RestrictAddressFamilies",
      {{"AF_INET", AF_INET}, {"AF_INET6", AF_INET6}, {"AF_UNIX", AF_UNIX}, {"AF_NETLINK", AF_NETLINK}},
      UINT64_MAX);
  for (int family = 0; family < AF_MAX; ++family) {
    if (!has(families, family))
      refuse("socket", EAFNOSUPPORT, {{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(family)}});
  }
  if (unit.says("RestrictNamespaces")) {
    refuse("setns", EPERM);
    refuse("clone3", ENOSYS);
    for (const int kind : {CLONE_NEWCGROUP, CLONE_NEWIPC, CLONE_NEWNET, CLONE_NEWNS, CLONE_NEWPID,
                           CLONE_NEWUSER, CLONE_NEWUTS}) {
      for (const char* call : {"clone", "unshare"}) refuse(call, EPERM, with_bits(0, kind));
    }
  }
  if (unit.says("LockPersonality")) refuse("personality", EPERM, {{0, SCMP_CMP_NE, 0}});
  if (unit.says("ProtectKernelModules")) {
    for (const char* call : {"init_module", "finit_module", "delete_module"}) refuse(call, EPERM);
  }
  if (unit.says("MemoryDenyWriteExecute")) {
    refuse("mmap", EPERM, with_bits(2, PROT_EXEC | PROT_WRITE));
    for (const char* call : {"mprotect", "pkey_mprotect"}) refuse(call, EPERM, with_bits(2, PROT_EXEC));
  }
  return filter;
}

void limit_files(Unit& unit) {
  rlimit files{};
  check(getrlimit(RLIMIT_NOFILE, &files), "LimitNOFILE");
  const std::string limits = unit.take("LimitNOFILE", "1024:524288");
  files.rlim_max = std::min<rlim_t>(files.rlim_max, std::stoul(limits.substr(limits.find(':') + 1)));
  files.rlim_cur = std::min<rlim_t>(files.rlim_max, std::stoul(limits));
  check(setrlimit(RLIMIT_NOFILE, &files), "LimitNOFILE");
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 4) throw std::runtime_error("it takes UNIT_FILE FOLDER COMMAND...");
  Unit unit(argv[1]);
  const fs::path folder = fs::canonical(argv[2]);
  std::vector seen{fs::canonical(argv[1]).parent_path().parent_path()};
  if (fs::path(argv[3]).has_parent_path()) seen.push_back(fs::canonical(argv[3]).parent_path());
  const Files files(unit, seen, folder);
  const std::map<std::string, int> capabilities{{"CAP_NET_BIND_SERVICE", CAP_NET_BIND_SERVICE}};
  const std::uint64_t bounds = unit.take_set("CapabilityBoundingSet", capabilities, UINT64_MAX);
  const std::uint64_t ambient = unit.take_set("AmbientCapabilities", capabilities, 0);
  if (unshare(CLONE_NEWNS) == 0) {
    files.restrict();
    // The same folder, by the new mounts.
    std::error_code is_hidden;
    fs::current_path(fs::current_path(), is_hidden);
    become_owner_of(folder, bounds, ambient);
  }
  limit_files(unit);
  if (unit.says("NoNewPrivileges")) check(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "NoNewPrivileges");
  check(seccomp_load(filter_of(unit)), "the filter of system calls");
  unit.expect_no_more();
  check(execvp(argv[3], argv + 3), argv[3]);
} catch (const std::exception& error) {
  std::cerr << "under-unit: " << error.what() << '\n';
  return 1;
}
// NOLINTEND(*-vararg)
