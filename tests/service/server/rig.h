#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "lab/swarm/swarm.h"
#include "lab/trial/process.h"
#include "lab/trial/scratch_folder.h"

// Real servers and viewers on loopback.
namespace holdfast {

using nlohmann::json;
using Texts = std::vector<std::string>;

inline constexpr Duration kPatience = 60s;

// False if `condition` does not come true within kPatience.
bool eventually(const std::function<bool()>& condition);

std::string read_text(const std::filesystem::path& file);
// The answer's body, or "null" if there is none.
std::string get(const std::string& url, const std::string& ca_file = "");

// One run of `holdfast encoder` or `holdfast relay`, which has printed its ready line.
class Server {
 public:
  Server(const Texts& arguments, const Texts& environment);

  [[nodiscard]] std::string address(const std::string& port_name) const;
  [[nodiscard]] json status() const;
  // Of a relay.
  [[nodiscard]] int viewers() const;
  [[nodiscard]] std::string log() const { return read_text(folder_.path() / "log"); }
  // The log's lines of that event. Every line must be JSON.
  [[nodiscard]] std::vector<json> logged(const std::string& event) const;
  [[nodiscard]] const json& ready() const { return ready_; }
  Process& process() { return process_; }

 private:
  ScratchFolder folder_;
  Process process_;
  json ready_;
};

Server start_encoder(const Texts& environment = {});
Server start_relay(const Server& encoder, Texts arguments = {}, const Texts& environment = {});

// Viewers on clean links, whose home is the first relay. With a third of them on WebSocket.
class Viewers {
 public:
  Viewers(std::uint32_t count, const FleetAccess& fleet, Duration joining_after = {});

  [[nodiscard]] std::uint32_t watching() const { return swarm_.status().watching; }
  [[nodiscard]] std::uint32_t refused() const { return swarm_.status().refused; }

 private:
  World world_;
  Swarm swarm_;
};

}  // namespace holdfast
