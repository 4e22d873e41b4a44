#include "service/lti/lti_tool.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>

#include "service/access/jwt.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"
#include "service/lti/launch_pages.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;
using std::chrono::sys_seconds;
using FormFields = std::vector<std::pair<std::string_view, std::string>>;

constexpr std::size_t kMaxHintBytes = 2048;
constexpr std::size_t kMaxShownBytes = 200;
constexpr std::size_t kBrowserIdBytes = 64;
constexpr std::chrono::seconds kPlatformClockLeeway{60};
// The roles under institution/person and system/person are not about this course.
constexpr const char* kInstructor = "http://purl.imsglobal.org/vocab/lis/v2/membership#Instructor";

std::string field(const LtiCall& call, std::string_view name) {
  return HttpRequest{.target = '?' + call.form}.query(name);
}

std::string with_query(std::string url, const FormFields& fields) {
  for (const auto& [name, value] : fields) {
    if (value.empty()) continue;
    url.append(url.find('?') == std::string::npos ? "?" : "&").append(name) += '=';
    url += boost::urls::encode(value, boost::urls::unreserved_chars);
  }
  return url;
}

const json& member(const json& object, const std::string& name) {
  static const json absent;
  const auto found = object.find(name);
  return found == object.end() ? absent : *found;
}

const json& lti_claim(const json& claims, const std::string& name) {
  return member(claims, "https://purl.imsglobal.org/spec/lti/claim/" + name);
}

// The standard wants text, but some platforms give numbers.
std::string text_of(const json& value) {
  if (value.is_number_integer()) return value.dump();
  return value.is_string() ? value.get<std::string>() : "";
}

bool is_control(unsigned char letter) {
  return letter < ' ' || letter == 0x7f;
}

bool is_id(const std::string& text) {
  return !text.empty() && text.size() <= kMaxHolderBytes && std::ranges::none_of(text, is_control);
}

// One short line, cut between characters.
std::string shown(std::string text) {
  std::size_t size = std::min(text.size(), kMaxShownBytes);
  while (size > 0 && (static_cast<unsigned char>(text[size]) & 0xc0U) == 0x80) --size;
  text.resize(size);
  std::ranges::replace_if(text, is_control, ' ');
  return text;
}

bool lists(const json& values, const std::string& wanted) {
  return !values.is_object() &&
         std::ranges::any_of(values, [&](const json& each) { return text_of(each) == wanted; });
}

tl::unexpected<LaunchFault> refuse(int status, std::string cause) {
  return tl::unexpected(LaunchFault{status, std::move(cause)});
}

}  // namespace

LtiTool::LtiTool(LtiSettings settings, std::string url, std::string_view secret)
    : settings_(std::move(settings)),
      url_(std::move(url)),
      secret_(secret),
      // The prefix keeps other hosts of the institution's domain from setting it.
      cookie_name_(url_.starts_with("https:") ? "__Host-holdfast-launch=" : "holdfast-launch=") {
  if (url_.ends_with('/')) url_.pop_back();
}

std::string LtiTool::browser_of(const LtiCall& call) const {
  const std::size_t at = (' ' + call.cookies).find(' ' + cookie_name_);
  if (at == std::string::npos) return "";
  const std::string id = call.cookies.substr(at + cookie_name_.size(), kBrowserIdBytes);
  return id.size() == kBrowserIdBytes ? id : "";
}

// The platform signs it, and so ties its token to this state, its time and this browser.
std::string LtiTool::nonce_of(const std::string& browser, const std::string& state) const {
  return launch_nonce(secret_, browser + state);
}

HttpResponse LtiTool::login(sys_seconds now, const LtiCall& call) const {
  const std::string client = field(call, "client_id");
  if (field(call, "iss") != settings_.issuer)
    return refusal_page(403, "This platform is not the one in lti.issuer.");
  if (!client.empty() && client != settings_.client_id)
    return refusal_page(403, "The platform's client id is not the one in lti.client_id.");
  FormFields fields{{"login_hint", field(call, "login_hint")},
                    {"lti_message_hint", field(call, "lti_message_hint")}};
  if (fields[0].second.empty() || fields[0].second.size() + fields[1].second.size() > kMaxHintBytes)
    return refusal_page(400, "The platform must send a login_hint, and at most 2,048 bytes of hints.");

  // A platform takes its hints only once, so the cookie is tried before they are spent.
  const std::string browser = browser_of(call);
  if (browser.empty()) {
    fields.emplace_back("iss", settings_.issuer);
    const std::string again = with_query(url_ + "/lti/login", fields);
    if (!field(call, "cookie").empty()) return new_window_page(again);
    HttpResponse response = see_other(again + "&cookie=set");
    response.headers["Set-Cookie"] =
        cookie_name_ + make_secret() + "; Path=/; Secure; HttpOnly; SameSite=None; Partitioned";
    return response;
  }
  const std::string state = std::to_string(now.time_since_epoch().count()) + '-' + make_secret();
  fields.insert(fields.end(), {{"scope", "openid"},
                               {"response_type", "id_token"},
                               {"response_mode", "form_post"},
                               {"prompt", "none"},
                               {"client_id", settings_.client_id},
                               {"redirect_uri", url_ + "/lti/launch"},
                               {"state", state},
                               {"nonce", nonce_of(browser, state)}});
  return see_other(with_query(settings_.auth_url, fields));
}

tl::expected<LtiLaunch, LaunchFault> LtiTool::launch(sys_seconds now, const LtiCall& call,
                                                     std::span<const PublicKey> keys) const {
  if (std::string error = field(call, "error").substr(0, 40); !error.empty()) {
    std::erase_if(error, [](unsigned char letter) { return islower(letter) == 0 && letter != '_'; });
    return refuse(403, "The platform did not sign you in, and said: " + error + '.');
  }
  const std::optional<Jwt> jwt = Jwt::parse(field(call, "id_token"));
  if (!jwt) return refuse(400, "The platform's id_token is missing or damaged.");
  const std::string state = field(call, "state");
  const std::string browser = browser_of(call);
  if (browser.empty() || !same_secret(text_of(member(jwt->claims(), "nonce")), nonce_of(browser, state)))
    return refuse(403, "This sign-in was not begun in this browser.");
  std::uint32_t begun_at = 0;
  std::from_chars(state.data(), state.data() + state.size(), begun_at);
  const std::chrono::seconds age = now.time_since_epoch() - std::chrono::seconds(begun_at);
  if (age > kLongestSignIn) return refuse(403, "This sign-in was begun over 10 minutes ago.");
  if (!jwt->is_signed_by_one_of(keys))
    return tl::unexpected(LaunchFault{403, "No key at lti.keys_url has signed the platform's token.", true});
  auto launch = read_claims(now, jwt->claims());
  if (launch) launch->age = age;
  return launch;
}

tl::expected<LtiLaunch, LaunchFault> LtiTool::read_claims(sys_seconds now, const json& claims) const {
  const auto text = [&](const char* name) { return text_of(member(claims, name)); };
  const auto is_after = [&](const char* name, sys_seconds time) {
    return member(claims, name).is_number() && member(claims, name) > time.time_since_epoch().count();
  };
  const json& audience = member(claims, "aud");
  const bool names_party = claims.contains("azp") || audience.size() > 1;
  if (text("iss") != settings_.issuer) return refuse(403, "The token is not of the platform in lti.issuer.");
  if (!lists(audience, settings_.client_id) || (names_party && text("azp") != settings_.client_id))
    return refuse(403, "The token is not for the tool in lti.client_id.");
  if (!is_after("exp", now - kPlatformClockLeeway) || is_after("iat", now + kPlatformClockLeeway) ||
      is_after("nbf", now + kPlatformClockLeeway))
    return refuse(403, "The token has expired, or the platform's clock is over a minute off.");
  if (text_of(lti_claim(claims, "version")) != "1.3.0" ||
      text_of(lti_claim(claims, "message_type")) != "LtiResourceLinkRequest")
    return refuse(400, "Holdfast takes only a resource link of LTI 1.3. Turn deep linking off.");
  const std::string deployment = text_of(lti_claim(claims, "deployment_id"));
  if (std::ranges::count(settings_.deployments, deployment) == 0)
    return refuse(403, "The deployment \"" + shown(deployment) + "\" is not in lti.deployments.");
  const json& context = lti_claim(claims, "context");
  LtiLaunch launch{.nonce = text("nonce"),
                   .student = text("sub"),
                   .name = shown(text("name")),
                   .email = shown(text("email")),
                   .course = text_of(member(context, "id")),
                   .course_title = shown(text_of(member(context, "title"))),
                   .is_instructor = lists(lti_claim(claims, "roles"), kInstructor)};
  if (!is_id(launch.student) || student_named_by(launch.student).empty())
    return refuse(403, "The platform must say who you are, in a sub of 1 to 255 bytes.");
  if (!is_id(launch.course))
    return refuse(400, "The platform must name a course, in an id of 1 to 255 bytes.");
  return launch;
}

}  // namespace holdfast::inline service
