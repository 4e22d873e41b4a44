#pragma once

#include <nlohmann/json_fwd.hpp>

#include "service/config/load.h"
#include "service/fetch/admin_call.h"

namespace holdfast::inline service {

// Calls the control service's API, at whichever of its hosts answers. Throws ServerError if none does, or if
// the request is refused.
class ControlClient {
 public:
  explicit ControlClient(const Settings& settings);

  nlohmann::json get(const std::string& path);
  nlohmann::json post(const std::string& path, const std::string& body = "");
  std::string get_csv(const std::string& path) { return call(path, "", "text/csv", false); }
  // False if the last answer was of an end that no host has heard of yet.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // Later calls go only to the other hosts than the last that answered. False if there are none.
  bool leave_host();

 private:
  std::string call(const std::string& path, const std::string& body, std::string_view type, bool is_post);

  std::string token_;
  std::vector<AdminPort> hosts_;  // the last that answered is first
  HttpClient client_;
  bool is_confirmed_ = false;
};

std::string percent_encoded(std::string_view text);
// Asks again and again, for at most that long.
bool comes_true(Duration within, const std::function<bool()>& condition);

}  // namespace holdfast::inline service
