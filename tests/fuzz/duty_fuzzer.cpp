#include <stdexcept>

#include "service/agent/duty.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  wire::dispatch<Pulse, LastWords>(ByteView(data, size), [](const auto& message) { wire::write(message); });
  Duty duty;
  try {
    duty = read_duty({reinterpret_cast<const char*>(data), size});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  invariant(duty.slot < duty.lecture().plan.encoders.size(), "a duty names one of its lecture's slots");
  invariant(read_duty(write_duty(duty)).bulletin == duty.bulletin, "a duty is read as it was written");
  return 0;
}
