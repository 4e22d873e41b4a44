#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <vector>

#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/source_driver.h"
#include "lab/trial/process.h"
#include "media/av1/dav1d_decoder.h"

namespace holdfast {

// A shell command that is ended with the object.
class ToolCommand : public Process {
 public:
  explicit ToolCommand(const std::string& line)
      : Process({.program = "/bin/sh", .arguments = {"-c", "exec " + line}}) {}

  bool succeeds() {
    const std::optional<Ending> ending = wait(60s);
    return ending && ending->signal == 0 && ending->exit_code == 0;
  }
};

// See web_server.py.
struct WebServer {
  explicit WebServer(const std::string& folder, const std::string& certificate_and_key = "")
      : process("python3 " INPUT_TESTS "/web_server.py " + folder + " " + certificate_and_key),
        url(process.read_line(60s).value()) {}

  ToolCommand process;
  std::string url;
};

// Holds a port of loopback. It is one that the kernel never hands out, so it stays free once it is let go.
struct HeldPort {
  explicit HeldPort(int type = SOCK_DGRAM);
  ~HeldPort() { close(descriptor); }

  int descriptor;
  std::string address;
  std::string url;
};

inline const std::string kFfmpeg = "ffmpeg -nostdin -v fatal -y ";

// Black and silent, but for a white flash and a beep that start together at each whole second.
std::string flashes_and_beeps(const std::string& size, int seconds);

// The loudest sample of each packet.
std::vector<float> peaks_of(const std::vector<AudioPacket>& audio);

class InputTest : public testing::Test {
 protected:
  InputTest();
  ~InputTest() override;

  [[nodiscard]] std::string path(const std::string& name) const { return folder_ / name; }
  // Runs ffmpeg, and returns the file's path.
  std::string make(const std::string& name, const std::string& arguments);

  // Writes the files one after another, as `cat` does.
  std::string join(const std::vector<std::string>& files);

  // Decodes the frames that have come since the last call, and returns the newest picture.
  const Picture& shown();
  bool run_until_size(PictureSize size);
  bool run_for_frames(std::size_t count);
  // How much later than each flash its beep is, by the times that the source gave them.
  std::vector<Duration> beep_delays();
  // When each flash was first captured.
  std::vector<Instant> flash_times();
  [[nodiscard]] Duration longest_silence() const;

  SourceDriver driver;
  std::vector<std::uint8_t> brightness;  // of each frame that shown() has decoded

 private:
  std::filesystem::path folder_;
  Dav1dDecoder decoder_;
  Picture shown_{PictureSize{2, 2}};
};

}  // namespace holdfast
