#include <sys/mman.h>
#include <unistd.h>

#include <stdexcept>

#include "core/base/invariant.h"
#include "service/config/load.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  static const int file = memfd_create("holdfast.toml", 0);
  holdfast::invariant(ftruncate(file, 0) == 0 && pwrite(file, data, size, 0) == static_cast<ssize_t>(size),
                      "the input is saved");
  const holdfast::Sources sources{.file = "/proc/self/fd/" + std::to_string(file)};
  holdfast::load_listed_relays(sources);
  holdfast::load_listed_encoders(sources);
  return 0;
} catch (const std::invalid_argument& error) {
  holdfast::invariant(std::string_view(error.what()).find('\n') == std::string_view::npos,
                      "a refusal is one line");
  return 0;
}
