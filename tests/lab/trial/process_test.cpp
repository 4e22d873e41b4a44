#include "lab/trial/process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <set>

#include "lab/trial/port_lock.h"
#include "transport/net/addresses.h"
#include "transport/net/udp_socket.h"

namespace holdfast {
namespace {

constexpr Duration kPatience = 30s;

Launch shell(const char* script) {
  return {.program = "/bin/sh", .arguments = {"-c", script}};
}

TEST(Process, GivesItsLinesAndItsExitCode) {
  Process child(shell("echo one; echo two; exit 3"));
  EXPECT_EQ(child.read_line(kPatience), "one");
  EXPECT_EQ(child.read_line(kPatience), "two");
  EXPECT_EQ(child.read_line(kPatience), std::nullopt);
  EXPECT_EQ(child.wait(kPatience).value().exit_code, 3);
}

TEST(Process, DoesNotInheritHoldfastSettings) {
  setenv("HOLDFAST_CONFIG", "an operator's file", 1);
  Launch launch = shell("echo ${HOLDFAST_CONFIG:-none} $HOLDFAST_TICKET");
  launch.environment = {"HOLDFAST_TICKET=given"};
  EXPECT_EQ(Process(launch).read_line(kPatience), "none given");
  unsetenv("HOLDFAST_CONFIG");
}

TEST(Process, OutlivesTheThreadThatStartedIt) {
  std::optional<Process> child;
  std::jthread([&] { child.emplace(shell("sleep 0.3; echo alive")); }).join();
  EXPECT_EQ(child->read_line(kPatience), "alive");
}

TEST(Process, IsKilledEvenWhileStopped) {
  Process child(shell("exec sleep 600"));
  child.signal(SIGSTOP);
  EXPECT_EQ(child.kill().describe(), "was ended by SIGKILL");
}

TEST(Process, RefusesAProgramThatIsNotThere) {
  EXPECT_THROW(Process({.program = "/no/such/program"}), std::system_error);
}

TEST(PortLock, IsFreeAndUnique) {
  const std::array<PortLock, 400> locks;
  std::set<std::uint16_t> ports;
  for (const PortLock& lock : locks) {
    EXPECT_NO_THROW(UdpSocket(loopback_address(lock.port())));
    ports.insert(lock.port());
  }
  EXPECT_EQ(ports.size(), locks.size());
}

}  // namespace
}  // namespace holdfast
