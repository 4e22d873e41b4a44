#include "lab/demo/demo.h"

#include <fmt/core.h>

#include <ostream>
#include <span>

#include "lab/demo/fleet_page.h"
#include "lab/swarm/interrupt.h"
#include "service/admin/finding.h"

namespace holdfast::inline lab {

void run_demo(const DemoOptions& options, std::ostream& out) {
  catch_interrupts();
  Stage stage(options);
  const DemoFleetPage fleet_page(stage);
  const DemoLecture& main = stage.lectures().front();
  const auto link = [&](const DemoLecture& lecture) {
    return fmt::format("http://{}/{}{}", stage.page_address(),
                       lecture.ticket.empty() ? "" : "#ticket=", lecture.ticket);
  };
  std::uint32_t viewers = 0;
  for (const DemoLecture& lecture : stage.lectures()) viewers += lecture.viewers;
  out << fmt::format("Holdfast is running on this machine: {}, {}, {} and {}.\n\n", stage.studio().describe(),
                     count_of(options.relays, "relay"), count_of(stage.lectures().size(), "lecture"),
                     count_of(viewers, "simulated viewer"))
      << fmt::format("  Watch       {}\n\n", link(main))
      << fmt::format("  Fleet page  http://127.0.0.1:{}/  (add loss, kill a relay or the encoder)\n\n",
                     fleet_page.port());
  if (!main.instructor_page.empty()) {
    out << fmt::format("  Teach       {}\n", main.instructor_page)
        << "              (open its poll, which the simulated class answers, or cut the recording)\n\n"
        << fmt::format("  Take part   http://{}/#ticket={}\n", stage.page_address(), main.personal_ticket)
        << "              (as a student with a name, who counts in attendance; press Q to ask)\n\n";
  }
  for (const DemoLecture& lecture : std::span(stage.lectures()).subspan(1)) {
    out << fmt::format("  {:<11} {}\n\n", "Or " + lecture.stream, link(lecture));
    if (lecture.presenter_page.empty()) continue;
    out << fmt::format("  Present it  {}\n\n  Teach it    {}\n\n", lecture.presenter_page,
                       lecture.instructor_page);
  }
  if (main.is_recorded) out << "  The first lecture is recorded, so its player can rewind.\n";
  if (!main.caption_token.empty())
    out << fmt::format("  The first lecture's caption token is {}\n\n", main.caption_token);
  out << "Ctrl-C stops it all.\n" << std::flush;
  for (; interrupt() == 0; std::this_thread::sleep_for(Stage::kTick)) stage.tend();
}

}  // namespace holdfast::inline lab
