#include "demo/demo.h"

#include <fmt/core.h>

#include <mutex>
#include <ostream>

#include "access/secrets.h"
#include "demo/stage.h"
#include "server/encoder_server.h"

namespace holdfast {
namespace {

// The encoder runs in this process, so that its fleet page can reach the stage.
class Demo {
 public:
  explicit Demo(const DemoOptions& options)
      : encoder_({.server = {.fleet_secret = secret_, .admin_listen = "127.0.0.1:0", .log_level = "warn"},
                  .listen = "127.0.0.1:0",
                  .input = options.input},
                 {.controls = {control("add-loss", "Add loss", &Stage::add_loss),
                               control("stall-viewer", "Stall a viewer", &Stage::stall_viewer),
                               control("join-storm", "Start a join storm", &Stage::start_join_storm),
                               control("kill-relay", "Kill a relay", &Stage::kill_relay),
                               control("drain-relay", "Drain a relay", &Stage::drain_relay)},
                  .stops_on_hangup = true}) {
    const std::scoped_lock lock(mutex_);
    stage_.emplace(options, encoder_.fleet_port(), secret_);
  }

  ~Demo() {
    const std::scoped_lock lock(mutex_);
    stage_.reset();
  }

  void run(const DemoOptions& options, std::ostream& out) {
    out << fmt::format(
               "Holdfast is running on this machine: an encoder, {} relay{} and {} simulated viewer{}.\n\n",
               options.relays, options.relays == 1 ? "" : "s", options.viewers,
               options.viewers == 1 ? "" : "s")
        << fmt::format("  Watch       http://{}/\n", stage_->page_address())
        << fmt::format("  Fleet page  http://127.0.0.1:{}/  (add loss, kill a relay)\n\n",
                       encoder_.admin_port())
        << "Ctrl-C stops it all.\n"
        << std::flush;
    encoder_.run();
  }

 private:
  DemoControl control(std::string name, std::string label, std::string (Stage::*act)()) {
    return {std::move(name), std::move(label), [this, act] {
              const std::scoped_lock lock(mutex_);
              return stage_ ? (*stage_.*act)() : "The demo is not running.";
            }};
  }

  std::string secret_ = make_secret();
  std::mutex mutex_;
  std::optional<Stage> stage_;
  EncoderServer encoder_;
};

}  // namespace

void run_demo(const DemoOptions& options, std::ostream& out) {
  Demo(options).run(options, out);
}

}  // namespace holdfast
