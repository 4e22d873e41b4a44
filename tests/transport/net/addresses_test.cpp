#include "transport/net/addresses.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <thread>

#include "transport/net/contact.h"
#include "transport/net/places.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

TEST(Addresses, RoundTrip) {
  for (const std::string text : {"127.0.0.1:80", "0.0.0.0:0", "[::1]:65535", "[2001:db8::7]:443"}) {
    EXPECT_EQ(format_address(parse_address(text).value()), text);
  }
  EXPECT_EQ(parse_address("127.0.0.1:9"), loopback_address(9));
  EXPECT_EQ(resolve_address("localhost:9"), loopback_address(9));
}

TEST(Addresses, ErrorsNameTheCause) {
  EXPECT_THAT(parse_address("127.0.0.1").error(), HasSubstr("no port"));
  EXPECT_THAT(parse_address("[::1]").error(), HasSubstr("no port"));
  EXPECT_THAT(parse_address("example.org:1").error(), HasSubstr("IP address"));
  for (const char* text : {"a:65536", "a:", "a:-1", "a:1 ", "a:http"}) {
    EXPECT_THAT(parse_host_port(text).error(), HasSubstr("port from 0 to 65535"));
  }
  for (const char* text : {":1", "::1:1", "a b:1", "[a]:1", "[1.2.3.4]:1", "https://a:1"}) {
    EXPECT_FALSE(parse_host_port(text)) << text;
  }
}

TEST(Addresses, Kinds) {
  for (const char* text : {"127.9.9.9:1", "[::1]:1"}) EXPECT_TRUE(is_loopback(parse_address(text).value()));
  for (const char* text : {"0.0.0.0:1", "[::]:1"}) {
    EXPECT_TRUE(is_wildcard(parse_address(text).value()));
    EXPECT_FALSE(is_loopback(parse_address(text).value()));
  }
  EXPECT_FALSE(is_loopback(parse_address("[::7f00:1]:1").value()));
  EXPECT_FALSE(is_wildcard(loopback_address(0)));
}

TEST(Addresses, KnowsWhichABrowserTakesForLocal) {
  for (const char* local : {"10.0.0.1:1", "172.31.0.1:1", "192.168.1.1:1", "100.127.0.1:1", "169.254.0.1:1",
                            "127.0.0.2:1", "[fd00::1]:1", "[fe80::1]:1", "[::1]:1"}) {
    EXPECT_TRUE(is_local(parse_address(local).value())) << local;
  }
  for (const char* other : {"172.32.0.1:1", "100.128.0.1:1", "192.0.2.1:1", "[2001:db8::1]:1"}) {
    EXPECT_FALSE(is_local(parse_address(other).value())) << other;
  }
}

TEST(Addresses, EveryAddressIsIpv4OnAKernelWithNoIpv6) {
  const Address everywhere = parse_address("[::]:443").value();
  // The filter belongs to one thread, and answers as such a kernel does.
  std::thread([&] {
    std::array<sock_filter, 6> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
                                      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{rules.size(), rules.data()};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
      GTEST_SKIP() << "the kernel takes no filter";
    EXPECT_EQ(bindable(everywhere), parse_address("0.0.0.0:443"));
    EXPECT_EQ(bindable(parse_address("[::1]:443").value()), parse_address("[::1]:443"));
  }).join();
}

TEST(Contact, RoundTrip) {
  CertificateHash high{};
  high.fill(0xff);
  const HostPort place{.host = "::1", .port = 443};
  const Contact contact{.place = place, .hashes = {{0xf8}, high}};
  const std::string text = "[::1]:443#-" + std::string(42, 'A') + ',' + std::string(42, '_') + '8';
  EXPECT_EQ(format_contact(contact), text);
  EXPECT_EQ(parse_contact(text), contact);
  EXPECT_TRUE(parse_contact("relay.example.org:443").value().hashes.empty());
}

TEST(Contact, RefusesAnythingButWholeHashes) {
  const std::string good(43, 'A');
  for (const std::string& hashes :
       {std::string(), good + ',', good + '=', good.substr(1), '+' + good.substr(1)}) {
    EXPECT_THAT(parse_contact("a:1#" + hashes).error(), HasSubstr("SHA-256"));
  }
  EXPECT_THAT(parse_contact(std::string(201, 'a')).error(), HasSubstr("at most 200"));
}

}  // namespace
}  // namespace holdfast
