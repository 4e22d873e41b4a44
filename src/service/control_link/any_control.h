#pragma once

#include <deque>
#include <optional>

#include "service/control_link/poster.h"

namespace holdfast::inline service {

// Posts to whichever control host answers, beginning with the last that did.
class AnyControl {
 public:
  explicit AnyControl(const ServerSettings& settings);

  // Blocks. Gives the body, or nothing if no host has done as it was asked.
  std::optional<std::string> post(const std::string& path, const std::string& body,
                                  const PostLimits& limits = {});
  // The body of that call's last refusal which had one.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

 private:
  std::deque<Poster> hosts_;
  std::size_t next_ = 0;
  std::string refusal_;
};

}  // namespace holdfast::inline service
