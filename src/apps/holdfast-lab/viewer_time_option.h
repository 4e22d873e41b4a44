#pragma once

#include "apps/cli/commands.h"
#include "lab/swarm/viewer_time.h"

namespace holdfast::inline apps {

inline void add_viewer_time_option(CLI::App& app, std::optional<ViewerTime>& time) {
  app.add_option_function<std::string>(
         "--viewer-time",
         [&time](const std::string& name) {
           time = name == "real" ? ViewerTime::kReal : ViewerTime::kModelled;
         },
         "In modelled time 95% of the viewers cost far less. Default: modelled for over 5,000 viewers")
      ->check(CLI::IsMember({"real", "modelled"}));
}

}  // namespace holdfast::inline apps
