#include <nlohmann/json.hpp>

#include "control/timetable/attendance.h"
#include "core/base/invariant.h"
#include "service/access/revocation_order.h"
#include "service/lti/lti_tool.h"

namespace {

using namespace holdfast;

template <typename Refusal>
void may_refuse(auto read) try {
  read();
} catch (const Refusal&) {
  return;
}

void sign_in(const std::string& text) {
  static const LtiTool tool({"lms", "tool", {"1"}, "https://lms.example.edu/auth"}, "http://localhost",
                            "secret");
  for (const LtiCall& call :
       {LtiCall{text, text}, LtiCall{text, "holdfast-launch=" + std::string(64, '0')}}) {
    const HttpResponse response = tool.login({}, call);
    invariant(response.body.find("<script") == std::string::npos, "a form stays text in a page");
    for (const auto& [name, value] : response.headers)
      invariant(value.find_first_of("\r\n") == std::string::npos, "a form adds no header");
    invariant(!tool.launch({}, call, {}), "a launch needs the platform's key");
  }
  if (const auto launch =
          tool.read_claims({}, nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false)))
    invariant(!nlohmann::json(launch->name + launch->course_title).dump().empty(), "names stay UTF-8");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  sign_in(text);
  may_refuse<std::exception>([&] { parse_public_keys(text); });
  may_refuse<std::invalid_argument>([&] { revocations_of({.links = {text}}); });
  may_refuse<std::invalid_argument>(
      [&] { attendance_csv({.until = sys_seconds::max()}, read_stays(text), {}); });
  if (const auto revocations = parse_revocations(text))
    invariant(parse_revocations(format_revocations(*revocations)) == revocations, "revocations read back");
  invariant(std::string_view("=+-@").find(csv_text(text)[1]) == std::string_view::npos,
            "a name is no formula");
  return 0;
}
