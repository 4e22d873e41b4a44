#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "service/config/keys.h"

namespace holdfast::inline service {

struct LinkOrder {
  std::vector<std::string> holders;  // none: one course link
  std::string valid = "7d";
  std::string from;
  bool bare = false;
  LectureId lecture{};  // none: every lecture while it is valid
  bool is_valid_given = false;
  bool is_for_instructor = false;
};

std::chrono::sys_seconds expiry_of(const LinkOrder& order, std::chrono::system_clock::time_point now);

// One link for each holder, in order. Throws std::invalid_argument that names a bad flag or a missing key.
std::vector<std::string> make_links(
    const Settings& settings, const LinkOrder& order,
    std::chrono::system_clock::time_point now = std::chrono::system_clock::now());

}  // namespace holdfast::inline service
