#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <set>

#include "core/base/load.h"
#include "rig.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"
#include "service/console/probes.h"
#include "service/relay_server/worker_thread.h"
#include "transport/net/process_room.h"
#include "transport/net/udp_socket.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

std::string ticket_for(const std::string& key) {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  return sign_ticket({"lecture", "", now - 1h, now + 1h}, key);
}

json join(const Server& relay, const std::string& ticket = "") {
  return json::parse(get("http://" + relay.address("viewer_port") + "/join?ticket=" + ticket));
}

void write_certificate(const std::string& chain, const std::string& key) {
  Process openssl(
      {OPENSSL_PROGRAM,
       {"req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=relay-" + make_secret().substr(0, 8),
        "-addext", "subjectAltName=IP:127.0.0.1", "-out", chain, "-keyout", key},
       {},
       "/dev/null"});
  ASSERT_EQ(openssl.wait(kPatience).value().exit_code, 0);
}

TEST(Servers, PickFreePortsSayWhichAndStopOnSigint) {
  Server encoder = start_encoder();
  Server relay = start_relay(encoder, {"--id=7", "--site=a \"b\""});
  EXPECT_EQ(relay.process().read_line(kPatience), R"({"attached":7})");
  EXPECT_EQ(join(relay).at("contacts").at(0), relay.ready().at("contact"));
  EXPECT_THAT(get("http://" + relay.address("viewer_port") + "/"), HasSubstr("<canvas"));
  ASSERT_TRUE(eventually([&] { return !encoder.logged("relay joined").empty(); }));
  EXPECT_EQ(encoder.logged("relay joined").front().at("site"), "a \"b\"");
  for (Server* server : {&relay, &encoder}) {
    server->process().signal(SIGINT);
    EXPECT_EQ(server->process().wait(kPatience).value().describe(), "exited with code 0");
  }
}

TEST(Servers, StopThoughNobodyReadsTheirLog) {
  const ScratchFolder folder;
  const std::filesystem::path log = folder.path() / "log";
  ASSERT_EQ(mkfifo(log.c_str(), 0600), 0);
  const Descriptor unread(open(log.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  while (write(unread.get(), "x", 1) == 1) {
  }
  Process encoder({HOLDFAST_PROGRAM, {"encoder", "--listen=127.0.0.1:0"}, {}, log});
  ASSERT_TRUE(encoder.read_line(kPatience));
  encoder.signal(SIGTERM);
  EXPECT_EQ(encoder.wait(kPatience).value().describe(), "exited with code 0");
}

// The line that a relay logs once it has reached the encoder.
json capacity_of(const Server& relay) {
  EXPECT_TRUE(eventually([&] { return !relay.logged("capacity").empty(); }));
  return relay.logged("capacity").at(0);
}

TEST(Servers, SeatNoMoreThanAGigabitCarriesByDefaultAndNameTheSetting) {
  const Server encoder = start_encoder();
  // With one thread, a slow host's CPU is the lower limit.
  for (const Texts& flags : {Texts{"--threads=4"}, Texts{"--threads=4", "--max-viewers=1500"}}) {
    const json capacity = capacity_of(start_relay(encoder, flags));
    EXPECT_LE(capacity["seats"].get<double>() * kLeastDefaultMbps * 1.25, 1000);
    EXPECT_THAT(capacity["cure"].get<std::string>(), HasSubstr("relay.egress_mbps"));
  }
}

TEST(Servers, TakeMaxViewersOnlyAsACeiling) {
  const Server encoder = start_encoder();
  const json high =
      capacity_of(start_relay(encoder, {"--threads=1", "--egress-mbps=100000", "--max-viewers=1500"}));
  // However fast a host is, it begins with no more than the usual one carries.
  EXPECT_LE(high["seats"].get<int>(), 1126);
  EXPECT_EQ(high["limit"], "CPU");
  const json low = capacity_of(start_relay(encoder, {"--max-viewers=7"}));
  EXPECT_EQ(low["seats"], 7);
  EXPECT_THAT(low["cure"].get<std::string>(), HasSubstr("relay.max_viewers"));
}

TEST(Servers, HaveAsManyThreadsAsTheirLinksSeatsAndCoresCallFor) {
  EXPECT_EQ(default_threads(1000, false, {}, 32), 1U);
  EXPECT_EQ(default_threads(10'000, false, {}, 32), 5U);
  EXPECT_EQ(default_threads(10'000, false, 600, 32), 2U);
  EXPECT_EQ(default_threads(10'000, false, {}, 4), 3U);
  EXPECT_EQ(default_threads(10'000, false, 0, 1), 1U);
  EXPECT_EQ(default_threads(1000, true, {}, 32), 2U) << "a slow thread cannot carry its 780 dense seats";
  EXPECT_EQ(default_threads(1000, true, {}, 2), 1U);
  EXPECT_EQ(default_threads(10'000, true, {}, 32), 13U);
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--egress-mbps=10000"});
  ASSERT_TRUE(eventually([&] { return !relay.logged("relay started").empty(); }));
  EXPECT_EQ(relay.logged("relay started").at(0)["threads"],
            default_threads(10'000, true, {}, measure_room().busy_threads()));
}

TEST(Servers, NameAPortThatIsTaken) {
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder);
  EXPECT_THAT([&] { start_relay(encoder, {"--listen=" + relay.address("viewer_port")}); },
              testing::ThrowsMessage<std::runtime_error>(
                  AllOf(HasSubstr(relay.address("viewer_port")), HasSubstr("in use"))));
}

TEST(Servers, NameAFleetPortThatCannotReachTheEncoder) {
  EXPECT_THAT(
      [] {
        Server({"relay", "--listen=127.0.0.1:0", "--encoder=[::1]:9", "--fleet-listen=127.0.0.1:0"}, {});
      },
      testing::ThrowsMessage<std::runtime_error>(HasSubstr("cannot reach the encoder")));
}

TEST(Servers, RefuseAWrongFleetSecretByNameAtBothEnds) {
  const std::string right = make_secret();
  const std::string wrong = make_secret();
  const Server encoder = start_encoder({"HOLDFAST_FLEET_SECRET=" + right});
  const Server stranger = start_relay(encoder, {"--id=1"}, {"HOLDFAST_FLEET_SECRET=" + wrong});
  Server member = start_relay(encoder, {"--id=2"}, {"HOLDFAST_FLEET_SECRET=" + right});
  EXPECT_TRUE(member.process().read_line(kPatience));
  ASSERT_TRUE(eventually([&] {
    return !stranger.logged("wrong fleet secret").empty() &&
           !stranger.logged("cut off from the encoder").empty();
  }));
  EXPECT_EQ(encoder.logged("wrong fleet secret").at(0).at("peer"), stranger.address("fleet_port"));
  EXPECT_TRUE(stranger.logged("attached").empty());
  EXPECT_THAT(encoder.logged("relay joined"),
              Each(testing::ResultOf([](const json& line) { return line.at("relay").get<int>(); }, 2)));
  EXPECT_THAT(encoder.log() + stranger.log() + member.log(), Not(AnyOf(HasSubstr(right), HasSubstr(wrong))));
}

TEST(Servers, LogFewLinesForManyStrayDatagrams) {
  const Server encoder = start_encoder();
  for (int sender = 0; sender < 200; ++sender) {
    UdpSocket socket(loopback_address(0));
    socket.send(*parse_address(encoder.address("fleet_port")), Bytes(sender + 1, 'x'));
    socket.flush();
  }
  Server relay = start_relay(encoder);
  EXPECT_TRUE(relay.process().read_line(kPatience));
  ASSERT_TRUE(eventually([&] { return !encoder.logged("relay joined").empty(); }));
  EXPECT_THAT(encoder.logged("not a fleet datagram").size(), AllOf(testing::Gt(0), testing::Le(16)));
}

TEST(Servers, LogOneLineAVisitOnEitherCarrierAndNeverTheTicket) {
  const std::string key = make_secret();
  const std::string ticket = ticket_for(key);
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--log-level=debug"}, {"HOLDFAST_ACCESS_SIGNING_KEYS=" + key});
  {
    const Viewers viewers(3, {.relays = {relay.address("viewer_port")}, .ticket = ticket});
    ASSERT_TRUE(eventually([&] { return viewers.watching() == 3; }));
  }
  ASSERT_TRUE(eventually([&] { return relay.viewers() == 0 && relay.logged("visit").size() >= 3; }));
  std::set<std::string> codes;
  std::set<std::string> transports;
  for (const json& visit : relay.logged("visit")) {
    codes.insert(visit.at("support_code").get<std::string>());
    transports.insert(visit.at("transport").get<std::string>());
  }
  EXPECT_THAT(codes, testing::ElementsAre("0000-0001", "0000-0002", "0000-0003"));
  EXPECT_THAT(transports, testing::ElementsAre("websocket", "webtransport"));
  EXPECT_THAT(relay.log(), Not(AnyOf(HasSubstr(key), HasSubstr(ticket.substr(ticket.rfind('.'))))));
}

TEST(Servers, TakeNewTicketKeysOnSighupAndKeepTheOldOnesIfTheFileIsBad) {
  const ScratchFolder folder;
  const std::string config = folder.path() / "holdfast.toml";
  const std::string old_key = make_secret();
  const std::string new_key = make_secret();
  std::ofstream(config) << "[access]\nsigning_keys = ['" << old_key << "']\n";
  std::filesystem::permissions(config, std::filesystem::perms::owner_all);
  const Server encoder = start_encoder();
  Server relay = start_relay(encoder, {"--config", config});

  std::ofstream(config) << "[access\n";
  relay.process().signal(SIGHUP);
  ASSERT_TRUE(eventually([&] { return !relay.logged("ticket keys not reloaded").empty(); }));
  EXPECT_TRUE(join(relay, ticket_for(old_key)).contains("contacts"));

  std::ofstream(config) << "[access]\nsigning_keys = ['" << new_key << "']\n";
  relay.process().signal(SIGHUP);
  ASSERT_TRUE(eventually([&] { return !relay.logged("ticket keys reloaded").empty(); }));
  EXPECT_TRUE(join(relay, ticket_for(new_key)).contains("contacts"));
  EXPECT_EQ(join(relay, ticket_for(old_key)).at("code"), "forged");
}

TEST(Servers, RotatePinnedCertificatesUnderTheirViewers) {
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--certificate-term-s=4"});
  const Viewers viewers(2, {.relays = {relay.address("viewer_port")}});
  ASSERT_TRUE(eventually([&] { return viewers.watching() == 2; }));
  const std::string early = join(relay).at("contacts").at(0);
  const std::size_t renewals = relay.logged("certificate renewed").size();
  const std::size_t visits = relay.logged("visit").size();

  ASSERT_TRUE(eventually([&] { return relay.logged("certificate renewed").size() >= renewals + 3; }));
  EXPECT_FALSE(probe_webtransport({*parse_contact(early)}));
  EXPECT_TRUE(eventually([&] {
    return probe_webtransport({*parse_contact(join(relay).at("contacts").at(0).get<std::string>())})
        .has_value();
  }));
  EXPECT_EQ(relay.viewers(), 2);
  EXPECT_EQ(relay.logged("visit").size(), visits);
}

TEST(Servers, ReloadCertificateFilesOnBothCarriersAndDropNobody) {
  const ScratchFolder folder;
  const std::string chain = folder.path() / "chain.pem";
  const std::string key = folder.path() / "key.pem";
  const std::string old_chain = folder.path() / "old.pem";
  write_certificate(chain, key);
  std::filesystem::copy_file(chain, old_chain);
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--certificate", chain, "--private-key", key});
  const std::string url = "https://" + relay.address("viewer_port");
  const Contact contact = *parse_contact(relay.ready().at("contact").get<std::string>());
  const Viewers viewers(3, {.relays = {url}, .ca_file = old_chain});
  ASSERT_TRUE(eventually([&] { return viewers.watching() == 3; }));
  const std::size_t visits = relay.logged("visit").size();

  std::ofstream(chain) << "half written";
  ASSERT_TRUE(eventually([&] { return !relay.logged("certificate not reloaded").empty(); }));
  EXPECT_THAT(get(url + "/join", old_chain), HasSubstr("contacts"));

  write_certificate(chain, key);
  EXPECT_TRUE(eventually([&] { return get(url + "/join", chain) != "null"; }));
  EXPECT_TRUE(probe_webtransport({.contact = contact, .ca_file = chain}));
  EXPECT_FALSE(probe_webtransport({.contact = contact, .ca_file = old_chain}));
  EXPECT_EQ(relay.viewers(), 3);
  EXPECT_EQ(relay.logged("visit").size(), visits);
}

TEST(Servers, ServeACertificateThatKeptTheOldOnesModificationTime) {
  const ScratchFolder folder;
  const std::string chain = folder.path() / "chain.pem";
  const std::string key = folder.path() / "key.pem";
  const auto install = [&] {
    write_certificate(chain + ".new", key + ".new");
    for (const std::string& file : {chain, key}) {
      std::filesystem::last_write_time(file + ".new", std::filesystem::file_time_type{});
      std::filesystem::rename(file + ".new", file);
    }
  };
  install();
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--certificate", chain, "--private-key", key});
  const std::string url = "https://" + relay.address("viewer_port") + "/join";
  ASSERT_THAT(get(url, chain), HasSubstr("contacts"));
  install();
  EXPECT_TRUE(eventually([&] { return get(url, chain) != "null"; }));
}

TEST(Servers, KeepTheOldCertificateOnBothCarriersIfOneRefusesTheNew) {
  const ScratchFolder folder;
  const std::string both = folder.path() / "both.pem";
  const std::string old_chain = folder.path() / "old.pem";
  const std::string chain = folder.path() / "chain.pem";
  const std::string key = folder.path() / "key.pem";
  write_certificate(old_chain, key);
  std::ofstream(both) << read_text(key) << read_text(old_chain);
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--certificate", both, "--private-key", both});

  // As `cat` joins files that lack a last line break.
  write_certificate(chain, key);
  const std::string leaf = read_text(chain);
  std::ofstream(chain) << read_text(key) << leaf.substr(0, leaf.size() - 1) << leaf;
  std::filesystem::rename(chain, both);
  ASSERT_TRUE(eventually([&] { return !relay.logged("certificate not reloaded").empty(); }));
  EXPECT_THAT(get("https://" + relay.address("viewer_port") + "/join", old_chain), HasSubstr("contacts"));
  EXPECT_TRUE(probe_webtransport(
      {.contact = *parse_contact(relay.ready().at("contact").get<std::string>()), .ca_file = old_chain}));
}

TEST(Servers, KeepTheOldCertificateIfTheNewOneLacksTheirName) {
  const ScratchFolder folder;
  const std::string old_chain = folder.path() / "old.pem";
  const std::string both = folder.path() / "both.pem";
  write_certificate(old_chain, both);
  std::ofstream(both, std::ios::app) << read_text(old_chain);
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--certificate", both, "--private-key", both});
  const Certificate nameless = make_self_signed_certificate();
  std::ofstream(both) << nameless.chain_pem << nameless.key_pem;
  ASSERT_TRUE(eventually([&] {
    return relay.log().find("lacks the name 127.0.0.1") != std::string::npos ||
           !relay.logged("certificate renewed").empty();
  }));
  EXPECT_THAT(get("https://" + relay.address("viewer_port") + "/join", old_chain), HasSubstr("contacts"));
}

TEST(Servers, SayThatTheirCertificateHasExpired) {
  const ScratchFolder folder;
  const std::string both = folder.path() / "both.pem";
  const Server encoder = start_encoder();
  const auto now = std::chrono::system_clock::now();
  const Certificate last =
      make_self_signed_certificate(now - (make_self_signed_certificate(now).expires - now) + 8s);
  std::ofstream(both) << last.chain_pem << last.key_pem;
  const Server relay = start_relay(encoder, {"--certificate", both, "--private-key", both});
  std::this_thread::sleep_until(last.expires);
  EXPECT_TRUE(eventually([&] { return !relay.logged("certificate not valid now").empty(); }));
  EXPECT_THAT(get("http://" + relay.address("admin_port") + "/status"),
              HasSubstr("its certificate has expired"));
  EXPECT_TRUE(eventually([&] {
    return get("http://" + encoder.address("admin_port") + "/status").find("\"expired\"") !=
           std::string::npos;
  }));
  // That sum is what the other relays redirect by.
  EXPECT_TRUE(eventually([&] {
    const json status = json::parse(get("http://" + relay.address("admin_port") + "/status"));
    return status.at("fleet").at("relays") == 1 && status.at("fleet").at("free_seats") == 0;
  }));
}

TEST(Servers, TakeACertificateThatWasTooEarlyOnceItIsValid) {
  const ScratchFolder folder;
  const std::string both = folder.path() / "both.pem";
  const auto install = [&](const Certificate& certificate) {
    std::ofstream(both + ".new") << certificate.chain_pem << certificate.key_pem;
    std::filesystem::rename(both + ".new", both);
  };
  install(make_self_signed_certificate());
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--certificate", both, "--private-key", both});
  const Certificate early = make_self_signed_certificate(std::chrono::system_clock::now() + 24h + 3s);
  install(early);
  ASSERT_TRUE(eventually([&] { return !relay.logged("certificate renewed").empty(); }));
  EXPECT_GE(std::chrono::system_clock::now(), early.starts);
}

}  // namespace
}  // namespace holdfast
