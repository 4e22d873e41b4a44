#include "transport/net/certificate.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "core/base/time.h"

namespace holdfast {
namespace {

using std::chrono::days;
using std::chrono::system_clock;
using testing::HasSubstr;

class CertificateFiles : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(folder); }
  void TearDown() override { std::filesystem::remove_all(folder); }

  tl::expected<Certificate, std::string> load(const std::string& chain, const std::string& key) {
    std::ofstream(folder / "chain.pem") << chain;
    std::ofstream(folder / "key.pem") << key;
    return load_certificate(folder / "chain.pem", folder / "key.pem");
  }

  std::filesystem::path folder = testing::TempDir() + "certificates-" + std::to_string(getpid());
  Certificate made = make_self_signed_certificate();
};

std::string as_windows_saves(const std::string& text) {
  std::string saved = "\xef\xbb\xbf";
  for (const char letter : text) saved += letter == '\n' ? "\r\n" : std::string(1, letter);
  return saved;
}

TEST_F(CertificateFiles, LoadHoweverTheyWereSaved) {
  EXPECT_EQ(load(made.chain_pem, made.key_pem).value().hash, made.hash);
  EXPECT_EQ(load(as_windows_saves(made.chain_pem), as_windows_saves(made.key_pem)).value().hash, made.hash);
  EXPECT_EQ(load(made.key_pem + made.chain_pem, made.chain_pem + made.key_pem).value().hash, made.hash);
}

TEST_F(CertificateFiles, ErrorsNameTheFileAndTheCause) {
  EXPECT_THAT(load_certificate(folder / "none", folder / "none").error(), HasSubstr("none: No such file"));
  EXPECT_THAT(load(made.key_pem, made.chain_pem).error(), HasSubstr("chain.pem: holds no CERTIFICATE"));
  EXPECT_THAT(load(made.chain_pem, "").error(), HasSubstr("key.pem: holds no PRIVATE KEY"));
  EXPECT_THAT(load(made.chain_pem, make_self_signed_certificate().key_pem).error(),
              HasSubstr("do not match"));
  const Certificate old = make_self_signed_certificate(system_clock::now() - days{20});
  EXPECT_THAT(load(old.chain_pem, old.key_pem).error(), HasSubstr("expired"));
}

TEST(CertificateRotation, EveryContactLastsATerm) {
  WallTime now = system_clock::now();
  CertificateRotation rotation(now);
  std::vector<std::vector<CertificateHash>> advertised;
  constexpr std::size_t kHoursPerTerm = CertificateRotation::kLongestTerm / 1h;
  int changes = 0;
  for (std::size_t hour = 0; hour <= 10 * kHoursPerTerm; ++hour, now += 1h) {
    changes += rotation.advance(now) ? 1 : 0;
    advertised.push_back(rotation.hashes());
    EXPECT_GT(rotation.current().expires, now + days{1});
    EXPECT_THAT(advertised[hour - std::min(hour, kHoursPerTerm)], testing::Contains(rotation.current().hash));
  }
  EXPECT_EQ(changes, 10);
}

TEST(CertificateRotation, StartsAfreshWhenTheClockJumps) {
  for (const days jump : {days{30}, days{-30}}) {
    CertificateRotation rotation;
    const WallTime then = system_clock::now() + jump;
    EXPECT_TRUE(rotation.advance(then));
    EXPECT_EQ(std::chrono::round<days>(rotation.current().expires - then), days{12});
  }
}

}  // namespace
}  // namespace holdfast
