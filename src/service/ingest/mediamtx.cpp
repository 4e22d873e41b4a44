#include "service/ingest/mediamtx.h"

#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "control/plan/durable_file.h"
#include "service/server/spawn.h"
#include "transport/http/server.h"
#include "transport/net/clock.h"
#include "transport/net/places.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr Duration kLongestStart = 20s;

// By default it would serve every protocol to everyone. JSON is also YAML.
json config_for(const IngestSettings& settings, const Address& warden, const Address& api,
                const Address& srt) {
  json config{{"logLevel", "warn"},
              {"logStructured", true},
              {"readTimeout", "5s"},
              {"writeQueueSize", 4096},
              {"authMethod", "http"},
              {"authHTTPAddress", "http://" + format_address(warden)},
              {"authHTTPExclude", json::array()},
              {"api", true},
              {"apiAddress", format_address(api)},
              {"srtAddress", format_address(srt)},
              {"rtsp", false},
              {"hls", false},
              {"rtmp", false},
              {"webrtc", true},
              {"webrtcAddress", settings.whip_listen},
              {"webrtcLocalUDPAddress", settings.whip_listen},
              {"webrtcEncryption", !settings.certificate.empty()},
              {"webrtcServerCert", settings.certificate},
              {"webrtcServerKey", settings.private_key},
              {"webrtcIPsFromInterfaces", false}};
  const std::string& named = settings.advertise.empty() ? settings.listen : settings.advertise;
  config["webrtcAdditionalHosts"] = json::array({parse_advertised(named, 1).value().host});
  config["paths"]["all_others"]["overridePublisher"] = false;
  return config;
}

// Its MPEG-TS leaves any other track out.
std::string find_fault(const json& codecs) {
  const auto has = [&](const char* codec) { return std::ranges::count(codecs, json(codec)) > 0; };
  if (!has("H264") && !has("H265")) return "its picture must be H.264 or H.265";
  return codecs.size() > 1 && !has("Opus") ? "its sound must be Opus" : "";
}

}  // namespace

GatewayRequest read_gateway_request(std::string_view json) {
  const auto read = nlohmann::json::parse(json, nullptr, /*allow_exceptions=*/false);
  const auto text = [&](const char* name) {
    return read.contains(name) && read[name].is_string() ? read[name].get<std::string>() : "";
  };
  GatewayRequest request{text("action"), text("path"), text("password")};
  if (request.credential.empty()) request.credential = text("token");
  if (request.credential.empty())
    request.credential = HttpRequest{.target = "/?" + text("query")}.query("key");
  request.caller = parse_address(format_host_port({text("ip"), 0})).value_or(Address{});
  return request;
}

MediaMtx::MediaMtx(const IngestSettings& settings, const Address& warden, std::string password)
    : password_(std::move(password)),
      api_(loopback_address(HttpServer({.listen = loopback_address(0),
                                        .handler = [](const HttpRequest&) { return HttpResponse{}; }})
                                .port())),
      srt_(UdpSocket(loopback_address(0)).local_address()) {
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("holdfast-mediamtx");
  if (!std::filesystem::exists(program))
    throw std::runtime_error("WHIP needs " + program + ", which is in the package holdfast");
  const std::string file =
      settings.server.state_dir + "/ingest-" + std::to_string(settings.id.value_or(1)) + ".mediamtx.yml";
  const std::string config = config_for(settings, warden, api_, srt_).dump(1);
  replace_file(file, Bytes(config.begin(), config.end()));
  pid_ = spawn({"setpriv", "--pdeathsig", "KILL", program, file});
  for (const Instant deadline = monotonic_now() + kLongestStart; !publishers();
       std::this_thread::sleep_for(20ms)) {
    if (!has_ended() && monotonic_now() < deadline) continue;
    stop();
    throw std::runtime_error(
        "MediaMTX did not start, and has logged why; check the ports and files of [ingest]");
  }
}

MediaMtx::~MediaMtx() {
  stop();
}

void MediaMtx::stop() {
  if (has_ended()) return;
  kill(pid_, SIGKILL);
  waitpid(std::exchange(pid_, 0), nullptr, 0);
}

bool MediaMtx::has_ended() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ == 0;
}

tl::expected<Reply, std::string> MediaMtx::ask(const std::string& path, bool is_post) {
  return client_.fetch({.url = "http://" + format_address(api_) + "/v3/" + path,
                        .headers = {"Authorization: Bearer holdfast:" + password_},
                        .post = is_post});
}

std::optional<std::vector<MediaMtx::Publisher>> MediaMtx::publishers() try {
  const auto reply = ask("paths/list?itemsPerPage=100000", /*is_post=*/false);
  const auto listed = ask("webrtcsessions/list?itemsPerPage=100000", /*is_post=*/false);
  if (!reply || !listed) return std::nullopt;
  std::vector<Publisher> publishers;
  const json paths = json::parse(reply->body);
  const json sessions = json::parse(listed->body);
  for (const json& path : paths.at("items")) {
    if (!path.at("ready").get<bool>()) continue;
    for (const json& session : sessions.at("items")) {
      if (session.at("id") != path.at("source").at("id")) continue;
      const auto caller = parse_address(session.at("remoteAddr").get<std::string>());
      publishers.push_back({path.at("name"), session.at("id"), caller.value_or(Address{}),
                            find_fault(path.at("tracks")), session.at("bytesReceived")});
    }
  }
  return publishers;
} catch (const json::exception&) {
  return std::nullopt;
}

void MediaMtx::hang_up_on(const Publisher& publisher) {
  std::ignore = ask("webrtcsessions/kick/" + publisher.id, /*is_post=*/true);
}

SrtUrl MediaMtx::url_to_read(const Publisher& publisher) const {
  return {.place = {format_ip(srt_), srt_.port},
          .options = {{"streamid", "read:" + publisher.path + ":holdfast:" + password_}}};
}

}  // namespace holdfast::inline service
