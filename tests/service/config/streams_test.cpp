#include <gmock/gmock.h>

#include <fstream>

#include "service/access/secrets.h"
#include "service/config/fitness.h"
#include "service/config/load.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kFleet = R"(
[fleet]
class_size = 900
[access]
caption_token = "cccccccccccccccccccccccccccccccc"
[encoder]
input = "rtsp://main-hall/camera"
[relays.1]
[relays.2]
[relays.3]
[relays.4]
[streams.algebra]
encoder = ["127.0.0.1:7501", "127.0.0.1:7502"]
relays = [2, 3, 4]
[streams.algebra.encoders.2]
input = "demo"
)";

class StreamsTest : public testing::Test {
 protected:
  ~StreamsTest() override { std::filesystem::remove(sources.file); }

  Settings load(const std::string& more = "") {
    std::ofstream(sources.file) << kFleet << more;
    return load_settings(sources);
  }

  std::string refusal(const std::string& more) try {
    require_fit(load(more).relay);
    return "accepted";
  } catch (const std::invalid_argument& error) {
    return error.what();
  }

  Sources sources{.file = testing::TempDir() + make_secret()};
};

TEST_F(StreamsTest, ARelayHasThemAll) {
  const std::vector<RelaySettings> streams = load().relay.by_stream();
  ASSERT_EQ(streams.size(), 2U);
  EXPECT_EQ(streams[0].class_size, 900U);
  EXPECT_EQ(streams[1].server.stream, "algebra");
  EXPECT_THAT(streams[1].carriers, ElementsAre(2, 3, 4));
  EXPECT_EQ(streams[1].access.caption_token, "");
}

TEST_F(StreamsTest, AnEncoderHasOnlyItsOwn) {
  sources.flags["fleet.stream"] = "algebra";
  const Settings first = load();
  EXPECT_EQ(first.encoder.input, "");
  EXPECT_EQ(first.class_size, 0U);
  EXPECT_THAT(first.encoder.voters, ElementsAre(2, 3, 4));
  EXPECT_THAT(first.encoder.encoders, ElementsAre("127.0.0.1:7501", "127.0.0.1:7502"));
  EXPECT_EQ(load_listed_encoders(sources).at(1).input, "demo");
  EXPECT_EQ(load_listed_relays(sources).size(), 3U);
}

TEST_F(StreamsTest, ABadSectionIsRefusedByName) {
  EXPECT_THAT(refusal("[streams.botany]"), HasSubstr("[streams.botany] needs encoder"));
  EXPECT_THAT(refusal("[streams.'a b']"), HasSubstr("streams.a b: must be 1 to 32"));
  EXPECT_THAT(refusal("[streams.botany]\ninput = 'demo'"), HasSubstr("streams.botany.input: unknown key"));
  EXPECT_THAT(refusal("[streams.algebra.encoders.3]"), HasSubstr("[encoders.2]"));
  EXPECT_THAT(refusal("[streams.botany]\nencoder = '127.0.0.1:1'\nrelays = [9]"), HasSubstr("names relay 9"));
  EXPECT_THAT(refusal("[streams.botany]\nencoder = 'hall.example.edu:1'"), HasSubstr("needs fleet.secret"));
  std::string many;
  for (int count = 0; count < 256; ++count) many += "[streams.s" + std::to_string(count) + "]\n";
  EXPECT_THAT(refusal(many), HasSubstr("more than 256 streams"));
}

}  // namespace
}  // namespace holdfast
