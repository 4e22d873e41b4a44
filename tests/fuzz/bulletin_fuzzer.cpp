#include <stdexcept>

#include "control/bulletin/bulletin.h"
#include "control/bulletin/bulletin_changes.h"
#include "core/base/invariant.h"

namespace {

void read_twice(std::string_view text, auto read, auto write) {
  std::string written;
  try {
    written = write(read(text));
  } catch (const std::invalid_argument&) {
    return;
  }
  read(written);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  read_twice(text, read_bulletin, write_bulletin);
  read_twice(text, read_report, write_report);
  apply_changes("a\n{}", text);
  const std::string last = "a\n" + std::string(text.substr(size / 3));
  BulletinChanges changes;
  changes.add(last, text);
  if (const auto since = changes.since("a"))
    invariant(apply_changes(last, *since) == text, "changes lead to the next text");
  return 0;
}
