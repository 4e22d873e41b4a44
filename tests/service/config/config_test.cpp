#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <set>

#include "kits/known_kit/known_issue.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"
#include "service/config/fitness.h"
#include "service/config/load.h"
#include "service/config/starter.h"
#include "service/console/links.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

template <typename Act>
std::string complaint(Act act) try {
  act();
  return "accepted";
} catch (const std::exception& error) {
  EXPECT_THAT(error.what(), Not(HasSubstr("\n")));
  return error.what();
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { std::filesystem::create_directory(folder); }
  ~ConfigTest() override { std::filesystem::remove_all(folder); }

  Settings load(const std::string& text) {
    std::ofstream(sources.file, std::ios::binary) << text;
    return load_settings(sources);
  }

  std::string refusal(const std::string& text) {
    return complaint([&] {
      const Settings settings = load(text);
      require_fit(settings.encoder);
      require_fit(settings.relay);
    });
  }

  const std::filesystem::path folder = testing::TempDir() + make_secret();
  Sources sources{.file = folder / "fleet.toml"};
};

TEST_F(ConfigTest, EachSourceOverridesTheOneBefore) {
  const std::string text = "[relay]\nsite = 'all'\nmax_viewers = 5\n[relays.7]\nsite = 'own'\n";
  EXPECT_EQ(load(text).relay.site, "all");
  sources.flags["relay.id"] = "7";
  EXPECT_EQ(load(text).relay.site, "own");
  EXPECT_EQ(load(text).relay.max_viewers, 5);
  sources.variables["HOLDFAST_RELAY_SITE"] = "variable";
  EXPECT_EQ(load(text).relay.site, "variable");
  sources.flags["relay.site"] = "flag";
  EXPECT_EQ(load(text).relay.site, "flag");
}

TEST_F(ConfigTest, AStatedTimeoutHoldsForAPresentersBreaksToo) {
  const auto timeouts = [this](const std::string& text) {
    const EncoderSettings encoder = load(text).encoder;
    return std::pair(encoder.ends_after_s, encoder.longest_break_s);
  };
  EXPECT_EQ(timeouts(""), std::pair(300.0, 30.0));
  EXPECT_EQ(timeouts("encoder.ends_after_s = 300"), std::pair(300.0, 0.0));
  EXPECT_EQ(timeouts("encoder.ends_after_s = 0"), std::pair(0.0, 0.0));
}

TEST_F(ConfigTest, ACalendarIsAFeedWithKnownFieldsAndIsNeverQuoted) {
  const auto verdict = [this](const std::string& item) {
    return complaint([&] { load("control.calendars = ['" + item + "']"); });
  };
  EXPECT_EQ(verdict("webcal://a.example/private?x=1#record=yes&zone=Europe/Oslo"), "accepted");
  for (const char* item :
       {"file:///private", "private.ics", "https://a/private#feed=b", "https://a/private#site=a b"})
    EXPECT_THAT(verdict(item), AllOf(HasSubstr("control.calendars"), Not(HasSubstr("private"))));
}

constexpr std::string_view kTwoEncoders = R"([fleet]
encoder = ["127.0.0.1:7400", "127.0.0.2:7400"]
[encoder]
input = "both"
[encoders.2]
input = "own"
[relays.7]
site = "north"
)";

TEST_F(ConfigTest, EachOfTwoEncodersKnowsItsPlaceAndTheRelays) {
  EXPECT_EQ(load(std::string(kTwoEncoders)).relay.encoders.size(), 2);
  const std::vector<EncoderSettings> both = load_listed_encoders(sources);
  ASSERT_EQ(both.size(), 2);
  EXPECT_EQ(both[0].input, folder / "both");
  EXPECT_EQ(both[1].input, folder / "own");
  EXPECT_EQ(both[1].encoders.at(both[1].index()), "127.0.0.2:7400");
  EXPECT_EQ(both[1].relays.at(0).site, "north");
  EXPECT_NO_THROW(require_fit(both[1]));
}

TEST_F(ConfigTest, EncodersThatCouldNotAgreeAreRefused) {
  EXPECT_THAT(refusal(std::string(kTwoEncoders)), HasSubstr("--id 1 or --id 2"));
  EXPECT_THAT(refusal("[fleet]\nencoder = []"), HasSubstr("one encoder or two"));
  EXPECT_THAT(refusal("[fleet]\nencoder = ['a:1', 'b:1', 'c:1']"), HasSubstr("one encoder or two"));
  EXPECT_THAT(refusal("[fleet]\nencoder = 'a:1, a:1'"), HasSubstr("one encoder twice"));
  EXPECT_THAT(refusal("[encoders.0]"), HasSubstr("[encoders.1] or [encoders.2]"));
  EXPECT_THAT(refusal("[encoders.2]\ninptu = ''"), HasSubstr("encoders.2.inptu: unknown key"));
  sources.flags["encoder.id"] = "2";
  EXPECT_THAT(refusal(""), HasSubstr("a second address"));
  EXPECT_THAT(refusal("[fleet]\nencoder = ['127.0.0.1:1', '127.0.0.1:2']"), HasSubstr("[relays.N]"));
}

TEST_F(ConfigTest, ARelayKnowsTheListedOnesThatHaveAnAddress) {
  const std::string relays =
      "[relays]\n1 = {advertise = 'a.example', listen = '0.0.0.0:443', certificate = 'a', private_key = "
      "'a'}\n"
      "2 = {advertise = 'b.example:444'}\n3 = {certificate = 'c', private_key = 'c'}\n";
  EXPECT_THAT(load(relays).relay.reachable,
              ElementsAre(testing::Field(&ListedRelay::advertise, "a.example:443"),
                          testing::Field(&ListedRelay::advertise, "b.example:444")));
}

TEST_F(ConfigTest, ARelayKnowsTheFleetPortsThatTheFileGivesForOthers) {
  const std::string relays =
      "fleet.secret = '" + std::string(32, 's') +
      "'\nrelay.fleet_listen = '0.0.0.0:7403'\n[relays]\n"
      "1.advertise = 'a.example:443'\n2.advertise = 'b.example'\n3.fleet_listen = '10.0.0.3:7405'\n"
      "4 = {advertise = 'd.example', fleet_listen = '0.0.0.0:0'}\n5.site = 'a'\n";
  sources.variables["HOLDFAST_RELAY_ID"] = "2";
  EXPECT_THAT(load(relays).relay.neighbours, ElementsAre("10.0.0.3:7405", "a.example:7403"));
}

TEST_F(ConfigTest, VotersAreListedRelaysAndByDefaultComeFromEachSite) {
  const std::string relays =
      "[relays]\n1.site = 'a'\n2.site = 'a'\n3.site = 'a'\n4.site = 'a'\n5.site = 'a'\n9.site = 'b'\n";
  EXPECT_THAT(load(relays).encoder.voters, ElementsAre(1, 2, 3, 4, 9));
  EXPECT_THAT(load("fleet.voters = [9, 1, 5]\n" + relays).encoder.voters, ElementsAre(1, 5, 9));
  for (const auto& [list, cause] :
       std::map<std::string, std::string>{{"[1, 7]", "relay 7, which has no [relays.7]"},
                                          {"[1, 1]", "twice"},
                                          {"[]", "1 to 9 relays"},
                                          {"[0,1,2,3,4,5,6,7,8,9]", "1 to 9 relays"},
                                          {"3", "as in [1, 2, 3]"},
                                          {"['1']", "as in [1, 2, 3]"},
                                          {"[true]", "as in [1, 2, 3]"},
                                          {"[-1]", "as in [1, 2, 3]"}}) {
    EXPECT_THAT(refusal(std::string("fleet.voters = ").append(list).append("\n").append(relays)),
                HasSubstr(cause));
  }
  sources.variables["HOLDFAST_FLEET_VOTERS"] = "2, 3,9";
  EXPECT_THAT(load(relays).encoder.voters, ElementsAre(2, 3, 9));
}

TEST_F(ConfigTest, ARelayThatIsAddedToAStarterFileChangesNoVoter) {
  write_starter_config(sources.file, {.encoder = "a", .standby = "b", .relays = {"r1", "r2", "r3"}});
  std::ofstream(sources.file, std::ios::app) << "[relays.4]\nsite = 'far'\nmax_viewers = 0\n";
  sources.flags["relay.id"] = "4";
  const Settings settings = load_settings(sources);
  EXPECT_THAT(settings.encoder.voters, ElementsAre(1, 2, 3));
  EXPECT_EQ(complaint([&] { require_fit(settings.relay); }), "accepted")
      << "it needs no address for students";
}

TEST_F(ConfigTest, BothServersShareTheFleetSectionOnly) {
  const Settings settings =
      load("fleet.stream = 'optics'\nrelay.admin_listen = '127.0.0.1:9'\nencoder.max_mbps = 3");
  EXPECT_EQ(settings.encoder.server.stream, "optics");
  EXPECT_EQ(settings.relay.server.stream, "optics");
  EXPECT_EQ(settings.encoder.server.admin_listen, "");
  EXPECT_EQ(settings.encoder.max_mbps, 3);
  EXPECT_EQ(load("").encoder.max_mbps, 3.2);
  EXPECT_EQ(load("fleet.class_size = 60\n[relays.1]\n[relays.2]").encoder.max_mbps, 8);
}

TEST_F(ConfigTest, ReadsAFileSavedOnWindows) {
  const Settings settings = load("\xEF\xBB\xBF[relay]\r\nsite = \"Süd\" # note\r\ncertificate = 'a.pem'\r\n");
  EXPECT_EQ(settings.relay.site, "Süd");
  EXPECT_EQ(settings.relay.certificate, folder / "a.pem");
  EXPECT_THAT(refusal(std::string("\xFF\xFE[\0r\0", 6)), HasSubstr("save it as UTF-8"));
}

TEST_F(ConfigTest, RefusesAMistakeByName) {
  const std::pair<const char*, const char*> cases[] = {
      {"[relay]\nmax_veiwers = 1", "line 2: relay.max_veiwers: unknown key"},
      {"[Relay]", "Relay: is none of the sections"},
      {"relay = 1", "relay: must be a section"},
      {"[relays.3]\nSite = 'x'", "relays.3.Site: unknown key"},
      {"[relays.north]", "relays.north: must be a section named by the relay's number"},
      {"[relays.03]", "relays.03"},
      {"relay.id = 3", "--id"},
      {"relay.max_viewers = -1", "relay.max_viewers: must be a whole number"},
      {"relay.max_viewers = 1.5", "relay.max_viewers: must be a whole number"},
      {"relay.max_viewers = true", "relay.max_viewers: must be a whole number"},
      {"relay.max_viewers = '5'", "no quotes"},
      {"encoder.max_mbps = nan", "encoder.max_mbps: must be a number"},
      {"relay.listen = 443", "relay.listen: must be text"},
      {"relay.listen = '127.0.0.1:65536'", "needs a port"},
      {"relay.advertise = '0.0.0.0'", "not a wildcard"},
      {"relay.site = \"a\\nb\"", "control character"},
      {"relay.\"a\\nb\" = 1", "unknown key"},
      {"fleet.stream = '<b>'", "fleet.stream: must be"},
      {"fleet.url = 'lecture.example.edu'", "fleet.url: must be https://"},
      {"access.signing_keys = 'one'", "must be a list"},
      {"[fleet]\n[fleet]", "line 2"},
      {"[fleet]\nstream = \u201coptics\u201d", "line 2, column 10: this line has curly quotes"},
      {"fleet.stream = \"optics\u201d\n", "curly quotes"},
      {"fleet.stream\u00a0= 'optics'", "no-break space"},
      {"\ufefffleet.stream = optics # the dean\u2019s", "text needs quotes"},
      {"fleet.stream = \"op\ntics\"", "must end on the line where it starts"},
      {"relay.certificate = 'a.pem'", "needs relay.private_key"},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(refusal(text), HasSubstr(expected));
  EXPECT_THAT(refusal(std::string(2 << 20, '#')), HasSubstr("larger than 1 MiB"));
  EXPECT_THAT(complaint([&] { load_settings({.file = folder}); }), HasSubstr("directory"));
  EXPECT_THAT(complaint([&] { load_settings({.file = folder / "none"}); }), HasSubstr("No such file"));
}

std::string repeated(const std::string& text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

TEST_F(ConfigTest, RefusesDeepNestingOfEveryKind) {
  for (const char* part : {"a.", "a . ", R"("=,#".)", R"("\"".)", R"('\'.)"}) {
    const std::string key = repeated(part, 100'000) + "a";
    for (const std::string& line : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "b = {" + key + " = 1}",
                                    R"(b = ["""x"""", {)" + key + " = 1}]"}) {
      EXPECT_THAT(refusal("# the dean's\n" + line), HasSubstr("line 2: a key has more than 16 dotted parts"));
    }
  }
  for (const std::string& opening :
       {std::string("["), std::string("{a="), "[{" + repeated("a.", 15) + "a="}) {
    EXPECT_THAT(refusal("a = " + repeated(opening, 20'000)), HasSubstr("nested"));
  }
  const std::string dots(100, '.');
  EXPECT_EQ(load("encoder.input = '" + dots + "' # " + dots).encoder.input, folder / dots);
}

void expect_sample_links(const std::filesystem::path& samples, const AccessSettings& access,
                         std::string_view stream = "lecture") {
  const auto start = std::chrono::sys_days(2027y / 2 / 1) + 8h;
  std::ifstream links(samples / "links.txt");
  std::vector<std::string> holders;
  for (std::string link; std::getline(links, link);) {
    const auto verified = Keyring(access).verify(link.substr(link.find('=') + 1), stream, {}, start);
    ASSERT_TRUE(verified) << link;
    EXPECT_EQ(verified->ticket.starts, start);
    EXPECT_EQ(verified->ticket.expires, start + 2h);
    holders.push_back(verified->ticket.holder);
  }
  EXPECT_THAT(holders, ElementsAre("", "s1024", "Zoë"));
}

// Version 0.2.0 wrote both samples: the file with `init` (its secrets were replaced, and more keys set), and
// the links with `ticket`.
TEST_F(ConfigTest, TheFileAndTheLinksOfVersion020StillWork) {
  const std::filesystem::path samples = HOLDFAST_SOURCE_DIR "/tests/service/config/0.2.0";
  sources.file = samples / "holdfast.toml";
  const Settings settings = load_settings(sources);
  EXPECT_NO_THROW(require_fit(settings.encoder));
  EXPECT_EQ(settings.url, "https://r1.example.edu");
  EXPECT_EQ(settings.encoder.input_passphrase, "four-random-words-here");
  EXPECT_EQ(settings.encoder.max_mbps, 6);
  const std::vector<RelaySettings> relays = load_listed_relays(sources);
  ASSERT_EQ(relays.size(), 2);
  for (const RelaySettings& relay : relays) EXPECT_NO_THROW(require_fit(relay));
  EXPECT_EQ(relays[1].max_viewers, 500);
  EXPECT_EQ(relays[1].site, "North");
  expect_sample_links(samples, relays[0].access);
}

class ConfigOfRelease : public ConfigTest, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Earlier, ConfigOfRelease, testing::Values("0.3.0", "0.4.0", "0.5.0"));

// The same commands, with a standby. The file of 0.3.0 names no voters.
TEST_P(ConfigOfRelease, AndItsLinksStillWork) {
  const auto samples = std::filesystem::path(HOLDFAST_SOURCE_DIR) / "tests/service/config" / GetParam();
  sources.file = samples / "holdfast.toml";
  for (const char* id : {"1", "2"}) {
    sources.flags["encoder.id"] = id;
    const EncoderSettings encoder = load_settings(sources).encoder;
    EXPECT_NO_THROW(require_fit(encoder));
    EXPECT_THAT(encoder.encoders, ElementsAre("e1.example.edu:7400", "e2.example.edu:7400"));
    EXPECT_THAT(encoder.voters, ElementsAre(1, 2, 3));
  }
  const std::vector<RelaySettings> relays = load_listed_relays(sources);
  ASSERT_EQ(relays.size(), 3);
  for (const RelaySettings& relay : relays) EXPECT_NO_THROW(require_fit(relay));
  EXPECT_EQ(relays[2].advertise, "r3.example.edu:443");
  expect_sample_links(samples, relays[0].access);
}

class CampusOfRelease : public ConfigOfRelease {};
INSTANTIATE_TEST_SUITE_P(Stored, CampusOfRelease, testing::Values("0.6.0", "0.7.0", "0.8.0"));

// `init --control` wrote the file, and the control service signed the links.
TEST_P(CampusOfRelease, HasAFileAndLinksThatStillWork) {
  const auto samples = std::filesystem::path(HOLDFAST_SOURCE_DIR) / "tests/service/config" / GetParam();
  sources.file = samples / "holdfast.toml";
  for (const char* key : {"relay.id", "agent.id", "ingest.id", "recorder.id"}) sources.flags[key] = "1";
  const Settings settings = load_settings(sources);
  EXPECT_NO_THROW(require_fit(settings.control));
  EXPECT_NO_THROW(require_fit(settings.relay));
  EXPECT_NO_THROW(require_fit(settings.agent));
  EXPECT_NO_THROW(require_fit(settings.ingest));
  EXPECT_NO_THROW(require_fit(settings.recorder));
  expect_sample_links(samples, settings.relay.access, "physics");
  EXPECT_EQ(student_id("s1025", "physics"), RevocationId{0x25ab642c2272560c}) << "stored revocations hold it";
}

// `room keys` of that release printed the key, which stands in the room's encoder for years.
TEST_F(ConfigTest, TheFeedsAndTheRoomsKeysOfVersion080StillHold) {
  sources.file = HOLDFAST_SOURCE_DIR "/tests/service/config/0.8.0/holdfast.toml";
  const Settings settings = load_settings(sources);
  EXPECT_EQ(settings.control.calendars.size(), 1U);
  EXPECT_EQ(format_room_id(room_id("Main Hall")), "room-111b7d2894fe7de3");
  EXPECT_EQ(room_key(settings.control.server.presenters_secret(), room_id("Main Hall"), {}),
            "fc6a97d0edb197b4b3bd44bb4ae07d03");
}

TEST_F(ConfigTest, TheStarterFileOfACampusHasASecondIngestOnAnotherHost) {
  write_starter_config(sources.file, {.relays = {"r"}, .controls = {"c"}, .agents = {"a", "b", "c"}});
  for (const auto& [id, place] : {std::pair{"1", "c:9000"}, {"2", "b:9000"}}) {
    sources.flags["ingest.id"] = id;
    EXPECT_EQ(load_settings(sources).ingest.advertise, place);
  }
}

TEST_F(ConfigTest, TheStarterFileOfACampusHasNoKeyThatVersion060Refuses) {
  const KnownIssue issue("new-key-on-going-back", "0.6.0 wrote no input_secret");
  const auto keys_of = [](const std::filesystem::path& path) {
    std::set<std::string> keys;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      if (!line.starts_with('#') && line.find(" = ") != std::string::npos)
        keys.insert(line.substr(0, line.find(' ')));
    }
    return keys;
  };
  write_starter_config(sources.file,
                       {.relays = {"r"}, .controls = {"c"}, .agents = {"a"}, .recorders = {"t"}});
  const std::set<std::string> known =
      keys_of(HOLDFAST_SOURCE_DIR "/tests/service/config/0.6.0/holdfast.toml");
  for (const std::string& key : keys_of(sources.file))
    EXPECT_TRUE(known.contains(key)) << "0.6.0 wrote no " << key;
}

TEST_F(ConfigTest, KeepsStateWhereSystemdSaysOrElseBesideAFileThatIsOnADisk) {
  const std::string beside = load("").encoder.server.state_dir;
  EXPECT_EQ(beside, sources.file.string() + ".state");
  EXPECT_EQ(load_settings({.file = "/dev/null"}).relay.server.state_dir, "");
  sources.variables["STATE_DIRECTORY"] = "/var/lib/holdfast";
  EXPECT_EQ(load("").relay.server.state_dir, "/var/lib/holdfast");
}

TEST_F(ConfigTest, RefusesABadVariableOrFlagByName) {
  sources.flags["relay.max_viewers"] = "5x";
  EXPECT_THAT(refusal(""), HasSubstr("--max-viewers: must be"));
  sources.variables["HOLDFAST_FLEET_SECRTE"] = "x";
  EXPECT_THAT(refusal(""), HasSubstr("HOLDFAST_FLEET_SECRTE: unknown"));
}

TEST_F(ConfigTest, NeverQuotesASecretThatIsInTheWrongPlace) {
  const std::string key = make_secret();
  for (const std::string& text :
       {"[access]\n['" + key + "']", repeated("[" + key + "]\n", 2), "[access]\n" + key + " = 1",
        "[relays." + key + "]", "relay.listen = '" + key + "'", "relay.advertise = '" + key + "'"}) {
    EXPECT_THAT(refusal(text), AllOf(HasSubstr("line "), Not(HasSubstr(key.substr(0, 12))))) << text;
  }
  for (const char* text :
       {"encoder.listen = 'srt://a:1?passphrase=hunter2'", "fleet.encoder = 'me:hunter2@a:1'"}) {
    EXPECT_THAT(refusal(text), AllOf(HasSubstr("line 1"), Not(HasSubstr("hunter2"))));
  }
  const auto unread = [&](const std::string& file) {
    return complaint([&] { Keyring(load("access.platform_public_keys = ['" + file + "']").relay.access); });
  };
  EXPECT_THAT(unread(key), AllOf(HasSubstr("No such file"), Not(HasSubstr(key))));
  EXPECT_THAT(unread("the/first/half/of-a-key/in/base64+="), Not(HasSubstr("half")));
  EXPECT_THAT(unread("the-keys-of-the-learning-platform.json"),
              HasSubstr("learning-platform.json: No such file"));
}

TEST_F(ConfigTest, RefusesTwoKeysInOnePairOfQuotes) {
  for (const char* gap : {", ", ",", " ", "', '", ";"}) {
    EXPECT_THAT(refusal("access.signing_keys = [\"" + make_secret() + gap + make_secret() + "\"]"),
                HasSubstr("two secrets in one pair of quotes"));
  }
  EXPECT_EQ(refusal("access.signing_keys = ['a long phrase, with words that only I know']"), "accepted");
  EXPECT_EQ(refusal("access.signing_keys = ['" + make_secret() + "%," + make_secret() + "']"), "accepted");
}

TEST_F(ConfigTest, NeverQuotesASecret) {
  for (const char* text : {"fleet.secret = 'hunter2'", "fleet.secret = hunter2", "fleet.secret = trhunter2",
                           "access.signing_keys = ['hunter2']"}) {
    EXPECT_THAT(refusal(text), testing::AllOf(HasSubstr("line 1"), Not(HasSubstr("hunter"))));
  }
  for (const char* text :
       {"fleet.secret = 77777777777777777777777777777777", "fleet.secret = 7777777e777777"}) {
    EXPECT_THAT(refusal(text), testing::AllOf(HasSubstr("line 1"), Not(HasSubstr("7777777"))));
  }
}

TEST_F(ConfigTest, NothingStartsBeyondLoopbackWithoutCredentials) {
  EXPECT_EQ(refusal("relay.listen = '[::1]:1'\nfleet.encoder = 'localhost:2'"), "accepted");
  EXPECT_THAT(refusal("encoder.listen = '0.0.0.0:1'"), HasSubstr("needs fleet.secret"));
  EXPECT_THAT(refusal("fleet.encoder = 'encoder.example.edu:1'"), HasSubstr("needs fleet.secret"));
  EXPECT_THAT(refusal("relay.fleet_listen = '[::]:1'"), HasSubstr("needs fleet.secret"));
  EXPECT_THAT(refusal("relay.listen = '192.0.2.1:1'"), HasSubstr("needs access.signing_keys"));
  EXPECT_THAT(refusal("relay.advertise = 'proxy.example.edu'"), HasSubstr("needs access.signing_keys"));
  EXPECT_THAT(refusal("relay.admin_listen = '0.0.0.0:1'"), HasSubstr("needs fleet.admin_token"));
  EXPECT_THAT(refusal("encoder.admin_listen = '0.0.0.0:1'"), HasSubstr("needs fleet.admin_token"));
  sources.variables["HOLDFAST_ACCESS_SIGNING_KEYS"] = make_secret() + ',' + make_secret();
  EXPECT_THAT(refusal("relay.listen = '192.0.2.1:1'"), HasSubstr("needs fleet.secret"));
  sources.variables["HOLDFAST_FLEET_SECRET"] = make_secret();
  EXPECT_EQ(refusal("relay.listen = '192.0.2.1:1'"), "accepted");
  EXPECT_THAT(refusal("relay.listen = '0.0.0.0:1'"), HasSubstr("needs relay.advertise"));
}

TEST_F(ConfigTest, TheStarterFileIsFitPrivateAndNeverReplaced) {
  write_starter_config(sources.file,
                       {.encoder = "e.example.edu", .relays = {"r1.example.edu", "[2001:db8::1]:8443"}});
  const Settings settings = load_settings(sources);
  EXPECT_EQ(settings.url, "https://r1.example.edu");
  EXPECT_NO_THROW(require_fit(settings.encoder));
  std::vector<std::string> listens;
  for (const RelaySettings& relay : load_listed_relays(sources)) {
    EXPECT_NO_THROW(require_fit(relay));
    listens.push_back(relay.listen);
  }
  EXPECT_THAT(listens, ElementsAre("[::]:443", "[::]:8443"));
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(sources.file).permissions() & perms::others_all, perms::none);
  EXPECT_THAT(complaint([&] { write_starter_config(sources.file, {}); }), HasSubstr("exists"));
  EXPECT_EQ(load_settings(sources).relay.server.fleet_secret, settings.relay.server.fleet_secret);
}

TEST_F(ConfigTest, ARelayThatTheFileDoesNotListOffersStudentsNoLoopbackAddress) {
  write_starter_config(sources.file, {.encoder = "e.example.edu", .relays = {"r1.example.edu"}});
  sources.flags["relay.id"] = "3";
  EXPECT_THAT(complaint([&] { require_fit(load_settings(sources).relay); }), HasSubstr("[relays.N]"));
  sources.flags["relay.advertise"] = "127.0.0.1";
  EXPECT_NO_THROW(require_fit(load_settings(sources).relay));
}

TEST_F(ConfigTest, StarterRelaysCanReachAnEncoderOnIpv6) {
  EXPECT_THAT(
      complaint([&] { write_starter_config(sources.file, {.encoder = "e", .relays = {"r", "r:443"}}); }),
      HasSubstr("twice"));
  write_starter_config(sources.file, {.encoder = "[2001:db8::1]", .relays = {"r1", "r2", "r2:8443"}});
  for (const RelaySettings& relay : load_listed_relays(sources)) {
    EXPECT_THAT(relay.fleet_listen, testing::StartsWith("[::]:"));
  }
}

TEST_F(ConfigTest, AllStarterServersCanReachAStandbyOnIpv6) {
  EXPECT_THAT(complaint([&] {
                write_starter_config(sources.file,
                                     {.encoder = "127.0.0.1", .standby = "[::1]", .relays = {"r"}});
              }),
              HasSubstr("--standby"));
  write_starter_config(sources.file, {.encoder = "192.0.2.1", .standby = "[2001:db8::2]", .relays = {"r1"}});
  EXPECT_EQ(load_listed_relays(sources).at(0).fleet_listen, "[::]:7403");
  for (const EncoderSettings& encoder : load_listed_encoders(sources)) EXPECT_EQ(encoder.listen, "[::]:7400");
}

TEST_F(ConfigTest, StarterServersOnLoopbackShareNoAdminPort) {
  write_starter_config(
      sources.file,
      {.encoder = "127.0.0.1", .standby = "127.0.0.2", .relays = {"127.0.0.1:4433", "127.0.0.2:4433"}});
  const auto relays = load_listed_relays(sources);
  const auto encoders = load_listed_encoders(sources);
  EXPECT_NE(relays.at(0).server.admin_listen, relays.at(1).server.admin_listen);
  EXPECT_NE(encoders.at(0).server.admin_listen, encoders.at(1).server.admin_listen);
}

TEST_F(ConfigTest, TheServersGroupCanReadTheStarterFileUnderAnyUmask) {
  const mode_t before = umask(077);
  write_starter_config(sources.file, {});
  umask(before);
  EXPECT_EQ(std::filesystem::status(sources.file).permissions(), std::filesystem::perms{0640});
}

TEST_F(ConfigTest, AnEncoderStartsWithoutARetiredVoterWhileMostAreLeft) {
  const Settings settings = load("fleet.voters = [1, 2, 3]\n[relays]\n1.site = 'a'\n2.site = 'b'\n");
  EXPECT_EQ(complaint([&] { require_fit(settings.encoder); }), "accepted");
  EXPECT_THAT(settings.encoder.voters, ElementsAre(1, 2, 3)) << "the other encoder still has these";
}

TEST_F(ConfigTest, AMoveNeedsBothItsKeysAndVotersNeedRelays) {
  const auto verdict = [&](const std::string& file) {
    return complaint([&] { require_fit(load(file).encoder); });
  };
  EXPECT_EQ(verdict("encoder.generation = 1\nencoder.replaces = '127.0.0.1:7401'\n"), "accepted");
  EXPECT_THAT(verdict("encoder.generation = 1\n"), HasSubstr("encoder.replaces"));
  EXPECT_THAT(verdict("encoder.replaces = '127.0.0.1:7401'\n"), HasSubstr("encoder.generation"));
  EXPECT_EQ(verdict("fleet.key_consent = 'voters'\nfleet.voters = [1]\nrelays.1.site = 'a'\n"), "accepted");
  EXPECT_THAT(verdict("fleet.key_consent = 'voters'\nrelays.1.site = 'a'\n"),
              HasSubstr("fleet.voters = [1]"));
  EXPECT_THAT(verdict("fleet.key_consent = 'voters'\n"), HasSubstr("[relays.N]"));
  EXPECT_THAT(verdict("fleet.key_consent = 'voter'\n"), HasSubstr("must be"));
}

TEST_F(ConfigTest, ALinkSaysWhatWasOrdered) {
  write_starter_config(sources.file, {});
  const Settings settings = load_settings(sources);
  const auto links =
      make_links(settings, {.holders = {"a", "b"}, .valid = "90m", .from = "2027-02-01T09:00+01:00"});
  ASSERT_EQ(links.size(), 2);
  ASSERT_THAT(links[1], testing::StartsWith("http://127.0.0.1:4433/#ticket="));
  const auto start = std::chrono::sys_days(2027y / 2 / 1) + 8h;
  const auto verified =
      Keyring(settings.relay.access).verify(links[1].substr(links[1].find('=') + 1), "lecture", {}, start);
  ASSERT_TRUE(verified);
  EXPECT_EQ(verified->ticket.holder, "b");
  EXPECT_EQ(verified->ticket.starts, start);
  EXPECT_EQ(verified->ticket.expires, start + 90min);
  EXPECT_THAT(complaint([&] { make_links(settings, {.valid = "4"}); }), HasSubstr("--valid"));
  EXPECT_THAT(complaint([&] { make_links(settings, {.from = "2027-02-30T09:00Z"}); }), HasSubstr("--from"));
  EXPECT_THAT(complaint([&] { make_links(settings, {.holders = {"\xff"}}); }), HasSubstr("--for"));
}

TEST_F(ConfigTest, MakesNoLinkWhoseTicketWouldTravelInTheClear) {
  write_starter_config(sources.file, {.url = "http://lecture.example.edu"});
  EXPECT_THAT(complaint([&] { make_links(load_settings(sources), {}); }), HasSubstr("must be https://"));
}

}  // namespace
}  // namespace holdfast
