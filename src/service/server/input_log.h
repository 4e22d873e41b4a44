#pragma once

#include <string>

#include "service/server/log.h"

namespace holdfast::inline service {

inline void log_input(const std::string& notice) {
  log_event(LogLevel::kInfo, "input", {{"notice", notice}});
}

}  // namespace holdfast::inline service
