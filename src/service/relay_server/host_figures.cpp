#include "service/relay_server/host_figures.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "service/server/log.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

// A rehearsal that is further off than this from the last one was on other hardware.
constexpr double kSameHost = 2;
constexpr double kWorthStoring = 1.03;
constexpr double kMostSlowness = 1000;
constexpr double kOldestSeconds = 30 * 86'400;

bool are_within(double ratio, double one, double other) {
  return one < ratio * other && other < ratio * one;
}

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace

struct HostFigures::File {
  void store() const try {
    std::filesystem::create_directories(path.parent_path());
    const std::filesystem::path draft = path.string() + ".new";
    std::ofstream out;
    out.exceptions(std::ios::failbit | std::ios::badbit);
    out.open(draft);
    out << text.get() << '\n';
    out.close();
    std::filesystem::rename(draft, path);
  } catch (const std::system_error& error) {
    log_event(LogLevel::kWarn, "host figures not kept", {{"file", path.string()}, {"cause", error.what()}});
  }

  std::filesystem::path path;
  Snapshot<std::string> text;
};

HostFigures::HostFigures(EventLoop& loop, Instant now, const std::filesystem::path& file, Host host)
    : host_(host),
      // Only a real load can show that a host is faster than usual.
      slowness_(std::max(host.rehearsed_slowness, 1.0)),
      link_gauge_(std::make_shared<LinkGauge>(host.egress_mbps)),
      file_(std::make_shared<File>()),
      writer_(loop, std::nullopt, [file = file_](bool /*is_asked*/) {
        file->store();
        return SideThread::Sequel();
      }) {
  file_->path = file;
  recall(now);
}

void HostFigures::recall(Instant now) try {
  std::ifstream in(file_->path);
  if (!in) return;
  const json kept = json::parse(in);
  const json& cpu = kept.at("cpu");
  const double slowness = cpu.at("slowness");
  if (cpu.at("threads") == host_.threads && are_within(kMostSlowness, slowness, 1) &&
      are_within(kSameHost, cpu.at("rehearsed"), host_.rehearsed_slowness)) {
    slowness_ = slowness;
  }
  // An operator who changes the setting knows better.
  if (!kept.contains("link") || kept["link"].at("egress_mbps") != host_.egress_mbps) return;
  const json& link = kept["link"];
  const double age = std::clamp(unix_seconds() - link.at("full_at").get<double>(), 0.0, kOldestSeconds);
  kept_link_ = {.mbps = std::max(link.at("mbps").get<double>(), 0.0),
                .full_at = now - from_seconds(age),
                .failed_tries = link.at("failed_tries"),
                .may_be_viewers = link.at("may_be_viewers"),
                .viewers = link.at("viewers")};
  link_gauge_->recall(kept_link_);
} catch (const std::exception& error) {
  log_event(LogLevel::kWarn, "host figures not kept",
            {{"file", file_->path.string()}, {"cause", error.what()}});
}

void HostFigures::keep(Instant now, double slowness) {
  const LinkGauge::Figure& link = link_gauge_->figure();
  if (file_->path.empty() || (link == kept_link_ && are_within(kWorthStoring, slowness, slowness_))) return;
  slowness_ = slowness;
  kept_link_ = link;
  json kept{
      {"cpu", {{"threads", host_.threads}, {"rehearsed", host_.rehearsed_slowness}, {"slowness", slowness}}}};
  if (link != LinkGauge::Figure{}) {
    kept["link"] = {{"egress_mbps", host_.egress_mbps},
                    {"mbps", link.mbps},
                    {"full_at", unix_seconds() - to_seconds(now - link.full_at)},
                    {"failed_tries", link.failed_tries},
                    {"may_be_viewers", link.may_be_viewers},
                    {"viewers", link.viewers}};
  }
  file_->text.publish(kept.dump());
  writer_.ask();
}

}  // namespace holdfast::inline service
