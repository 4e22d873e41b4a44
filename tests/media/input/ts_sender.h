#pragma once

#include <string>
#include <thread>

#include "core/base/time.h"

namespace holdfast {

struct Sending {
  std::string file;
  std::string to;       // a URL or a pipe that FFmpeg can write
  Duration stall_at{};  // from the start; the stall falls in the middle of a picture
  Duration stall{};
};

// Sends MPEG-TS byte for byte, each picture and bunch of sound at the time of its timestamp. The `ffmpeg`
// command would mend the timestamps and the tables on the way.
std::jthread send_transport_stream(Sending sending);

}  // namespace holdfast
