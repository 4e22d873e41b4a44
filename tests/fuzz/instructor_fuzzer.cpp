#include <stdexcept>

#include "core/base/invariant.h"
#include "core/wire/lecture_id.h"
#include "service/access/instructor_call.h"
#include "service/access/instructor_key.h"

namespace {

using namespace holdfast;

void require_own_course(const std::string& target) {
  const std::string own = format_lecture_id(first_lecture_of("physics")).substr(0, 8);
  for (const bool is_post : {false, true}) {
    const std::optional<OpenRoute> open = route_for_instructor("physics", is_post, target);
    if (!open) continue;
    std::string lower = open->target;
    for (char& letter : lower) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
    invariant(lower.starts_with("/lectures/" + own) || lower.starts_with("/recordings/" + own) ||
                  lower.starts_with("/attendance?lecture=" + own),
              "an instructor stays within the course");
    invariant(lower.find("..") == std::string::npos && lower.find('%') == std::string::npos,
              "no target leads elsewhere");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  static const Keyring keys({.control_keys = {ControlKey("it signed none of the seeds").public_key()}});
  const std::string text(reinterpret_cast<const char*>(data), size);
  require_own_course(text);
  const InstructorCall call = read_instructor_call(text);
  require_own_course(call.target);
  invariant(!verify_instructor_key(keys, call.key, {}, {}), "a key needs control's signature");
  return 0;
} catch (const std::invalid_argument&) {
  return 0;
}
