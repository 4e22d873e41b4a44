// Only the presenter presents, however the input is spelt and wherever it leads.
#include <gmock/gmock.h>

#include <fstream>

#include "media/input/demuxer.h"
#include "tools.h"

namespace holdfast {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Pair;

TEST(InputSpelling, NoneListensToStrangers) {
  for (const char* text :
       {"udp:0.0.0.0:9000", "udp:/0.0.0.0:9000", "tcp:0.0.0.0:9000?listen=1",
        "srt:0.0.0.0:9000?mode=listener", "srt://0.0.0.0:9000?mode=rendezvous", "srtp://0.0.0.0:9000",
        "async:tcp://0.0.0.0:9000?listen=1", "cache:udp:0.0.0.0:9000",
        "udp://127.0.0.1:9000?localaddr=0.0.0.0", "udp://127.0.0.1:9000?localaddr=", "udplite://0.0.0.0:9000",
        "sap://", "rist:@0.0.0.0:9000", "rist://@127.0.0.1:9000,rist://@0.0.0.0:9002",
        "rist://127.0.0.1:9000?cname=a,rist://@0.0.0.0:9002", "tls:0.0.0.0:9000?listen"}) {
    const auto place = parse_input(text, "");
    EXPECT_THAT(place ? "it is let in" : place.error(),
                testing::AnyOf(HasSubstr("anyone could present"), HasSubstr("keep strangers out")))
        << text;
  }
}

TEST(InputSpelling, OneWithoutItsSlashesMeansTheSame) {
  EXPECT_THAT(parse_input("udp:127.0.0.1:9000", "").value().options,
              Contains(Pair("localaddr", "127.0.0.1")));
  const InputPlace srt = parse_input("srt:/0.0.0.0:9000", "four-random-words").value();
  ASSERT_TRUE(srt.srt_listener.has_value());
  EXPECT_EQ(srt.srt_listener->option("passphrase"), "four-random-words");
}

TEST(InputSpelling, NoFilterOfAGraphUsesANetwork) {
  for (const std::string graph :
       {R"(movie='udp\://127.0.0.1\:9000')", R"(color[out0]; [a] amovie=udp\\:127.0.0.1\\:9000 [out1])",
        R"(color[a];'mo'vie@talk=loop=0:filename='https\://localhost/talk')", "movie=x:f=sap",
        "movie=x:f=LAVFI", R"(movie='concat\:a.ts|udp\://127.0.0.1\:9000')",
        R"(color,subtitles='rtsp\://127.0.0.1/a')", "movie=a.sdp:format_opts=protocol_whitelist=udp",
        "color,zmq"}) {
    const auto place = parse_input("lavfi:" + graph, "");
    EXPECT_THAT(place ? "it is let in" : place.error(), HasSubstr("keep strangers out")) << graph;
  }
  EXPECT_TRUE(parse_input(R"(lavfi:color[zmq];[zmq]drawtext=text='a,movie=http\://b')", "").has_value());
}

TEST(GraphGuard, LetsAMoviePickItsStreamsAndJoinFiles) {
  for (const std::string graph :
       {R"(movie=a.mp4:s='v\:0')", R"(amovie=a.mp4:streams='a\:1')", R"(movie='concat\:a.ts|b.ts')"}) {
    EXPECT_TRUE(parse_input("lavfi:" + graph, "").has_value()) << graph;
  }
  for (const std::string graph :
       {R"(movie=s='v\:0':filename='udp\://127.0.0.1\:9000')", R"(movie='concat\:rtsp\://127.0.0.1/a|b.ts')",
        R"(movie='concat\:a.ts|concat\:tcp\://127.0.0.1\:9000')",
        R"(movie='concat\:a.sdp':format_opts=protocol_whitelist=udp)"}) {
    EXPECT_FALSE(parse_input("lavfi:" + graph, "").has_value()) << graph;
  }
}

class Guard : public InputTest {};

TEST_F(Guard, FilesMayBeJoinedButNotWithAListener) {
  const std::string part = make("part.ts", "-f lavfi -i color=s=64x64 -t 1");
  EXPECT_EQ(driver.open({.url = "concat:" + part + "|" + part}), "");
  EXPECT_THAT(driver.open({.url = "concat:" + part + "|udp://" + HeldPort().address}),
              HasSubstr("a stranger"));
}

TEST_F(Guard, AGraphMayOpenAFile) {
  const std::string film = make("film.ts", "-f lavfi -i color=s=64x64 -t 1");
  EXPECT_EQ(driver.open({.url = "lavfi:movie=" + film + ":loop=0,hflip"}), "");
}

TEST_F(Guard, AWebServerCannotMakeTheEncoderListen) {
  const std::string address = HeldPort().address;
  std::ofstream(path("talk")) << "v=0\r\nc=IN IP4 127.0.0.1\r\nm=video "
                              << address.substr(address.find(':') + 1)
                              << " RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n";
  WebServer server(path(""));
  EXPECT_THAT(driver.open({.url = server.url + "talk"}), HasSubstr("a stranger"));
}

TEST_F(Guard, OverHttpsAFormatWhosePartsAreNotVerifiedIsRefusedUnderAnyName) {
  const std::string clip = "-f lavfi -i color=s=64x64 -t 2 ";
  std::filesystem::copy_file(make("live.mpd", clip), path("manifest"));
  std::ofstream(path("list")) << "ffconcat version 1.0\nfile talk.mkv\n";
  const std::string in_folder = "env -C " + path("") + " ";
  ASSERT_TRUE(
      ToolCommand(in_folder +
                  "openssl req -x509 -newkey ed25519 -nodes -subj /CN=localhost -keyout key -out cert")
          .succeeds());
  WebServer server(path(""), "cert key");
  const auto error_of = [&](const std::string& name) {
    InputPlace place = parse_input(server.url + name, "").value();
    place.options.emplace_back("ca_file", path("cert"));
    const auto demuxer = Demuxer::open(place, {});
    return demuxer ? "" : demuxer.error();
  };
  for (const char* name : {"talk.mkv", "talk.mp4", "talk.ts"}) {
    make(name, clip);
    EXPECT_EQ(error_of(name), "") << name;
  }
  for (const char* name : {"live.mpd?key=secret", "manifest", "list"}) {
    EXPECT_THAT(error_of(name),
                testing::AllOf(HasSubstr("cannot be verified"), testing::Not(HasSubstr("secret"))));
  }
}

}  // namespace
}  // namespace holdfast
