#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <tl/expected.hpp>

#include "service/access/public_keys.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// From a login to its launch.
inline constexpr std::chrono::minutes kLongestSignIn{10};

// What a browser has sent.
struct LtiCall {
  std::string form;     // URL-encoded, from the query or the body
  std::string cookies;  // its Cookie header
};

// What the platform vouches for.
struct LtiLaunch {
  std::string nonce;
  std::string student;
  std::string name;
  std::string email;
  std::string course;
  std::string course_title;
  bool is_instructor = false;
  std::chrono::seconds age{};  // of its login
};

struct LaunchFault {
  int status = 0;
  std::string cause;  // a sentence, which holds nothing of the token
  bool may_need_new_keys = false;
};

// The tool's side of an LTI 1.3 launch, with no I/O. It keeps nothing between the two steps, so each may
// reach another host.
class LtiTool {
 public:
  // `url` is fleet.url. All control hosts have the same `secret`.
  LtiTool(LtiSettings settings, std::string url, std::string_view secret);

  [[nodiscard]] HttpResponse login(std::chrono::sys_seconds now, const LtiCall& call) const;
  // The caller must take each nonce only once.
  [[nodiscard]] tl::expected<LtiLaunch, LaunchFault> launch(std::chrono::sys_seconds now, const LtiCall& call,
                                                            std::span<const PublicKey> keys) const;
  // Its last step, for the JSON of claims whose signature holds.
  [[nodiscard]] tl::expected<LtiLaunch, LaunchFault> read_claims(std::chrono::sys_seconds now,
                                                                 const nlohmann::json& claims) const;
  // With no slash at its end.
  [[nodiscard]] const std::string& url() const { return url_; }

 private:
  [[nodiscard]] std::string browser_of(const LtiCall& call) const;
  [[nodiscard]] std::string nonce_of(const std::string& browser, const std::string& state) const;

  LtiSettings settings_;
  std::string url_;
  std::string secret_;
  std::string cookie_name_;
};

}  // namespace holdfast::inline service
