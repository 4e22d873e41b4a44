#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "service/console/probes.h"

namespace holdfast::inline service {

// The findings about one subject, such as a relay.
class Checkup {
 public:
  explicit Checkup(std::string subject) : subject_(std::move(subject)) {}

  void ok(std::string_view topic, std::string_view text) { add("ok", topic, text); }
  void skip(std::string_view topic, std::string_view text) { add("skip", topic, text); }
  void warn(std::string_view topic, std::string_view text) { add("warn", topic, text); }
  void fail(std::string_view topic, std::string_view text) {
    add("FAIL", topic, text);
    ++failures_;
  }
  void judge(bool is_well, std::string_view topic, std::string_view text) {
    is_well ? ok(topic, text) : fail(topic, text);
  }

  void saw(const Address& address) { address_ = address; }

  [[nodiscard]] const std::optional<Address>& address() const { return address_; }
  [[nodiscard]] const std::string& lines() const { return lines_; }
  [[nodiscard]] int failures() const { return failures_; }

 private:
  void add(std::string_view verdict, std::string_view topic, std::string_view text);

  std::string subject_;
  std::string lines_;
  int failures_ = 0;
  std::optional<Address> address_;  // where students find it
};

bool check_name(Checkup& checkup, const HostPort& place);
void check_udp(Checkup& checkup, std::string_view topic, const HostPort& place, const ProbeResult& result);
// `require` throws std::invalid_argument if the settings are bad.
bool check_settings(Checkup& checkup, const std::function<void()>& require);

}  // namespace holdfast::inline service
