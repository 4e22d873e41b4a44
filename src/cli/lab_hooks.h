#pragma once

#include <memory>

#include "codec/source.h"
#include "net/server_clock.h"
#include "settings/settings.h"

// What the lab puts into a server. The servers themselves know nothing of it.
namespace holdfast {

// A server that keeps records is under test, so signals may skew its clocks. Any other has the machine's.
std::unique_ptr<ServerClock> make_server_clock(const ServerSettings& settings);

struct SyntheticStream {
  std::string scenario;  // a file whose `stream` section sizes it
  std::optional<std::uint64_t> seed;
};

// For an encoder that has no input. Throws with one line that names the cause.
std::unique_ptr<Source> open_synthetic_source(const SyntheticStream& stream, const EncoderSettings& settings);

}  // namespace holdfast
