#include "lab/demo/demo.h"

#include <fmt/core.h>

#include <ostream>

#include "lab/demo/fleet_page.h"
#include "lab/swarm/interrupt.h"

namespace holdfast::inline lab {

void run_demo(const DemoOptions& options, std::ostream& out) {
  catch_interrupts();
  Stage stage(options);
  const DemoFleetPage fleet_page(stage);
  out << fmt::format(
             "Holdfast is running on this machine: an encoder{}, {} relay{} and {} simulated viewer{}.\n\n",
             stage.has_standby() ? ", a standby" : "", options.relays, options.relays == 1 ? "" : "s",
             options.viewers, options.viewers == 1 ? "" : "s")
      << fmt::format("  Watch       http://{}/\n", stage.page_address())
      << fmt::format("  Fleet page  http://127.0.0.1:{}/  (add loss, kill a relay or the encoder)\n\n",
                     fleet_page.port())
      << "Ctrl-C stops it all.\n"
      << std::flush;
  for (; interrupt() == 0; std::this_thread::sleep_for(Stage::kTick)) stage.tend();
}

}  // namespace holdfast::inline lab
