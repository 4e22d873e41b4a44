#include "service/agent/encoder_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <csignal>

#include "service/control_link/revocation_keeper.h"
#include "service/server/spawn.h"

namespace holdfast::inline service {
namespace {

int open_private_folder(const std::filesystem::path& path) {
  std::filesystem::create_directories(path);
  using std::filesystem::perms;
  // The group may list it for a backup.
  std::filesystem::permissions(path, perms::owner_all | perms::group_read | perms::group_exec);
  return check_system(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path);  // NOLINT(*-vararg)
}

int open_socket(int flags) {
  return check_system(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "cannot open a socket");
}

// `call` is bind or connect.
int call_with_path(const auto& call, int socket, const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(std::data(address.sun_path), sizeof address.sun_path - 1);
  return call(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

}  // namespace

SocketFolder::SocketFolder(const std::filesystem::path& path) : folder_(open_private_folder(path)) {
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error("another agent is running with " + path.string());
}

std::vector<std::string> SocketFolder::names() const {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(path_of(""))) {
    if (entry.is_socket()) names.push_back(entry.path().filename());
  }
  return names;
}

std::string SocketFolder::path_of(const std::string& name) const {
  return "/proc/self/fd/" + std::to_string(folder_.get()) + '/' + name;
}

EncoderProcess::EncoderProcess(EventLoop& loop, std::string socket)
    : loop_(loop), socket_(std::move(socket)), line_(open_socket(SOCK_NONBLOCK)) {
  check_system(call_with_path(connect, line_.descriptor(), socket_), "cannot call an encoder");
  loop_.watch(line_.descriptor(), [this] { hear(); });
}

EncoderProcess::~EncoderProcess() {
  if (!has_ended_) loop_.unwatch(line_.descriptor());
}

// The socket listens before the process exists, so at no moment can the next agent miss it.
std::unique_ptr<EncoderProcess> EncoderProcess::start(EventLoop& loop, const std::filesystem::path& program,
                                                      const std::string& socket) {
  const Descriptor listener(open_socket(0));
  unlink(socket.c_str());
  check_system(call_with_path(bind, listener.get(), socket), "cannot make a socket in fleet.state_dir");
  check_system(chmod(socket.c_str(), S_IRUSR | S_IWUSR), "cannot close a socket to other users");
  check_system(listen(listener.get(), SOMAXCONN), "cannot listen");
  std::unique_ptr<EncoderProcess> process(new EncoderProcess(loop, socket));
  process->pid_ = spawn({program, "encoder", "--pooled"}, listener.get());
  return process;
}

std::unique_ptr<EncoderProcess> EncoderProcess::adopt(EventLoop& loop, const std::string& socket) try {
  std::unique_ptr<EncoderProcess> process(new EncoderProcess(loop, socket));
  ucred listener{};
  socklen_t size = sizeof listener;
  getsockopt(process->line_.descriptor(), SOL_SOCKET, SO_PEERCRED, &listener, &size);
  process->pid_ = listener.pid;
  return process;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::connection_refused) throw;
  unlink(socket.c_str());
  return nullptr;
}

void EncoderProcess::tell(const Duty& duty) {
  if (!line_.send(bytes_of(write_duty(duty)))) return;
  told_plan_ = duty.lecture().plan;
  told_secret_ = duty.server.input_secret;
  told_origin_ = duty.campus_origin.value_or(CampusTime{});
}

void EncoderProcess::signal(int number) const {
  if (!has_ended_ && pid_ > 0) kill(pid_, number);
}

void EncoderProcess::hear() {
  const std::string message = line_.receive();
  if (message.empty()) {
    has_ended_ = true;
    loop_.unwatch(line_.descriptor());
    unlink(socket_.c_str());
  }
  wire::dispatch<LastWords>(bytes_of(message), [&](const LastWords& words) { last_words_ = words.cause; });
  wire::dispatch<Pulse>(bytes_of(message), [&](const Pulse& pulse) {
    pulse_ = pulse;
    silence_ = {};
  });
  if (control_ == nullptr) return;
  if (const auto answer = RevocationKeeper::agents_answer(bytes_of(message), control_->bulletin().revocations,
                                                          control_->is_current()))
    line_.send(answer->view());
}

}  // namespace holdfast::inline service
