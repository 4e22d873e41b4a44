#include "transport/net/renewal.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <cstdlib>

namespace holdfast {
namespace {

using std::chrono::days;
using std::chrono::system_clock;
using testing::HasSubstr;
using testing::Optional;

constexpr const char* kNames = "-addext subjectAltName=DNS:relay.example.edu,DNS:lecture.example.edu";
constexpr const char* kByIntermediate = "-CA middle.pem -CAkey middle.key ";

class Renewal : public testing::Test {
 protected:
  Renewal() {
    std::filesystem::create_directory(folder);
    issue("root", "");
    issue("middle", "-CA root.pem -CAkey root.key");
    current = issue("current", std::string(kByIntermediate) + kNames, "middle.pem");
  }
  ~Renewal() override { std::filesystem::remove_all(folder); }

  Certificate issue(const std::string& name, const std::string& options,
                    const std::string& rest = "/dev/null") {
    const bool has_key = options.find("-newkey") != std::string::npos;
    const std::string command = "cd " + folder.string() + " && openssl req -x509 -noenc -subj /CN=" + name +
                                (has_key ? " " : " -newkey ec -pkeyopt ec_paramgen_curve:P-256 ") + options +
                                " -out " + name + ".pem -keyout " + name + ".key 2>/dev/null && cat " + rest +
                                " >> " + name + ".pem";
    EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    return load_certificate(folder / (name + ".pem"), folder / (name + ".key")).value();
  }

  std::optional<std::string> setback(const std::string& options, const std::string& rest = "middle.pem") {
    return find_setback(current, issue("next", options, rest), hosts, folder / "root.pem");
  }

  std::filesystem::path folder = testing::TempDir() + "renewal-" + std::to_string(getpid());
  std::vector<std::string> hosts{"relay.example.edu", "lecture.example.edu", "neither.example.org"};
  Certificate current;
};

TEST_F(Renewal, TakesWhatEveryBrowserThatTookTheOldOneTakes) {
  EXPECT_EQ(setback(std::string(kByIntermediate) + kNames), std::nullopt);
  EXPECT_EQ(
      setback(std::string(kByIntermediate) + "-newkey rsa:2048 -addext 'subjectAltName=DNS:*.example.edu'"),
      std::nullopt);
  EXPECT_EQ(setback(std::string("-CA root.pem -CAkey root.key ") + kNames, "/dev/null"), std::nullopt);
}

TEST_F(Renewal, NamesWhatWouldShutStudentsOut) {
  const std::string usual = std::string(kByIntermediate) + kNames;
  EXPECT_THAT(setback(std::string(kByIntermediate) + "-addext subjectAltName=DNS:relay.example.edu"),
              Optional(HasSubstr("lacks the name lecture.example.edu")));
  EXPECT_THAT(setback(usual, "/dev/null"), Optional(HasSubstr("full chain")));
  EXPECT_THAT(setback(kNames, "/dev/null"), Optional(HasSubstr("no CA that this host trusts")));
  EXPECT_THAT(setback(usual + " -addext extendedKeyUsage=clientAuth"),
              Optional(HasSubstr("not for TLS servers")));
  EXPECT_THAT(setback(usual + " -newkey ed25519"), Optional(HasSubstr("browsers take only")));
  EXPECT_THAT(find_setback(current, make_self_signed_certificate(system_clock::now() + days{2}), hosts),
              Optional(HasSubstr("not valid yet")));
}

TEST_F(Renewal, KnowsWhatChromiumAsksOfALeaf) {
  hosts = {"next"};
  current = issue("current", std::string(kByIntermediate) + "-addext subjectAltName=DNS:next", "middle.pem");
  EXPECT_THAT(setback(kByIntermediate), Optional(HasSubstr("lacks the name next")));
  EXPECT_THAT(find_leaf_fault(issue("next", "")), Optional(HasSubstr("subjectAltName")));
  const std::string usage =
      std::string(kByIntermediate) + "-addext subjectAltName=DNS:next -addext keyUsage=";
  EXPECT_THAT(setback(usage + "keyAgreement"), Optional(HasSubstr("digitalSignature")));
  EXPECT_EQ(setback(usage + "digitalSignature"), std::nullopt);
}

TEST_F(Renewal, ACaThatTheHostDoesNotKnowMustStayTheSame) {
  issue("stranger", "");
  issue("later", "-CA root.pem -CAkey root.key");
  const auto judge = [&](const std::string& signer, const std::string& rest) {
    return find_setback(current, issue("next", signer + kNames, rest), hosts, folder / "stranger.pem");
  };
  const std::string by_later = "-CA later.pem -CAkey later.key ";
  EXPECT_EQ(judge(by_later, "later.pem"), std::nullopt);
  EXPECT_EQ(judge(by_later, "later.pem root.pem"), std::nullopt);
  EXPECT_EQ(judge("-CA root.pem -CAkey root.key ", "/dev/null"), std::nullopt);
  EXPECT_EQ(judge("-CA stranger.pem -CAkey stranger.key ", "/dev/null"), std::nullopt);
  for (const char* rest : {"/dev/null", "middle.pem", "root.pem"})
    EXPECT_THAT(judge(by_later, rest), Optional(HasSubstr("full chain"))) << rest;
  EXPECT_THAT(judge("", "/dev/null"), Optional(HasSubstr("old one's CA")));
}

TEST_F(Renewal, ALoneLeafDoesNotSayWhatItsRootIs) {
  issue("stranger", "");
  issue("later", "-CA root.pem -CAkey root.key");
  current = issue("current", std::string(kByIntermediate) + kNames);
  const auto judge = [&](const std::string& signer, const std::string& rest) {
    return find_setback(current, issue("next", signer + kNames, rest), hosts, folder / "stranger.pem");
  };
  const std::string by_later = "-CA later.pem -CAkey later.key ";
  EXPECT_THAT(judge(by_later, "later.pem"), Optional(HasSubstr("restart to change the CA")));
  EXPECT_EQ(judge(kByIntermediate, "middle.pem"), std::nullopt);
  EXPECT_EQ(judge(kByIntermediate, "/dev/null"), std::nullopt);
  for (const char* rest : {"/dev/null", "middle.pem", "root.pem"})
    EXPECT_THAT(judge(by_later, rest), Optional(HasSubstr("full chain"))) << rest;
  EXPECT_THAT(judge("", "/dev/null"), Optional(HasSubstr("old one's CA")));
}

TEST_F(Renewal, ALoneLeafOfAnUnknownRootIsKeptAgainstAnotherCasChain) {
  issue("stranger", "");
  issue("staging", "");
  issue("link", "-CA staging.pem -CAkey staging.key");
  current = issue("current", std::string("-CA root.pem -CAkey root.key ") + kNames);
  const Certificate next = issue("next", std::string("-CA link.pem -CAkey link.key ") + kNames, "link.pem");
  EXPECT_TRUE(find_setback(current, next, hosts, folder / "stranger.pem").has_value());
}

TEST_F(Renewal, AnythingIsAsGoodAsOneThatHasExpired) {
  current.expires = system_clock::now() - days{1};
  EXPECT_EQ(find_setback(current, make_self_signed_certificate(), hosts), std::nullopt);
}

TEST_F(Renewal, KnowsTheKeysThatChromiumRefuses) {
  EXPECT_EQ(
      find_leaf_fault(issue("next", std::string(kNames) + " -newkey ec -pkeyopt ec_paramgen_curve:P-384")),
      std::nullopt);
  for (const char* key : {"-newkey ec -pkeyopt ec_paramgen_curve:P-521", "-newkey rsa-pss"}) {
    EXPECT_THAT(find_leaf_fault(issue("next", std::string(kNames) + ' ' + key)),
                Optional(HasSubstr("browsers take only")))
        << key;
  }
}

}  // namespace
}  // namespace holdfast
