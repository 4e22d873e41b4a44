#include "transport/net/addresses.h"

#include <gmock/gmock.h>

#include "transport/net/contact.h"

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
