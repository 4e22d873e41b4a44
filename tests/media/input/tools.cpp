#include "tools.h"

#include <opus.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <random>

#include "media/input/opus_packer.h"

namespace holdfast {
namespace {

// Against the tests that run beside this one, until the process ends. The operations tests use the same
// names.
bool claim(std::uint16_t port) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const std::string text = "holdfast-test-port-" + std::to_string(port);
  std::ranges::copy(text, std::next(std::begin(name.sun_path)));
  return bind(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), reinterpret_cast<sockaddr*>(&name),
              offsetof(sockaddr_un, sun_path) + 1 + text.size()) == 0;
}

}  // namespace

HeldPort::HeldPort(int type) : descriptor(socket(AF_INET, type | SOCK_CLOEXEC, 0)) {
  std::random_device random;
  while (address.empty()) {
    const auto port = static_cast<std::uint16_t>(12'000 + random() % 8'000);
    sockaddr_in bound{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (claim(port) && bind(descriptor, reinterpret_cast<sockaddr*>(&bound), sizeof bound) == 0)
      address = "127.0.0.1:" + std::to_string(port);
  }
  url = "srt://" + address;
}

std::vector<float> peaks_of(const std::vector<AudioPacket>& audio) {
  const std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder(
      opus_decoder_create(kSampleRate, 1, nullptr), opus_decoder_destroy);
  std::vector<float> peaks;
  for (const AudioPacket& packet : audio) {
    EXPECT_LE(packet.opus.size(), kMaxOpusBytes);
    std::array<float, kPacketSamples> samples{};
    EXPECT_EQ(opus_decode_float(decoder.get(), packet.opus.data(), packet.opus.size(), samples.data(),
                                kPacketSamples, 0),
              kPacketSamples);
    peaks.push_back(std::ranges::max(samples));
  }
  return peaks;
}

namespace {

std::vector<Instant> beep_starts(const std::vector<AudioPacket>& audio) {
  const std::vector<float> peaks = peaks_of(audio);
  std::vector<Instant> starts;
  for (std::size_t index = 1; index < peaks.size(); ++index) {
    if (peaks[index] > 0.1 && peaks[index - 1] <= 0.1) starts.push_back(audio[index].at);
  }
  return starts;
}

}  // namespace

std::string flashes_and_beeps(const std::string& size, int seconds) {
  return "-f lavfi -i \"color=black:s=" + size +
         ":r=30,drawbox=c=white:t=fill:enable='lt(mod(t,1),0.5)'[out0];" +
         "aevalsrc='0.5*sin(3000*t)*lt(mod(t,1),0.5)':s=44100:c=stereo[out1]\" -t " +
         std::to_string(seconds) + " ";
}

InputTest::InputTest() {
  std::string pattern = std::filesystem::temp_directory_path() / "holdfast-input-XXXXXX";
  folder_ = mkdtemp(pattern.data());
}

InputTest::~InputTest() {
  driver.close();
  std::filesystem::remove_all(folder_);
}

std::string InputTest::make(const std::string& name, const std::string& arguments) {
  EXPECT_TRUE(ToolCommand(kFfmpeg + arguments + " '" + path(name) + "'").succeeds()) << arguments;
  return path(name);
}

std::string InputTest::join(const std::vector<std::string>& files) {
  std::ofstream joined(path("joined.ts"));
  for (const std::string& file : files) joined << std::ifstream(file).rdbuf();
  return path("joined.ts");
}

std::vector<Instant> InputTest::flash_times() {
  shown();
  std::vector<Instant> times;
  for (std::size_t frame = 0; frame < brightness.size(); ++frame) {
    const bool was_dark = frame == 0 || brightness[frame - 1] < 128;
    if (was_dark && brightness[frame] > 128) times.push_back(driver.frames[frame].begun);
  }
  return times;
}

Duration InputTest::longest_silence() const {
  Duration longest{};
  for (std::size_t index = 1; index < driver.audio.size(); ++index) {
    longest = std::max(longest, driver.audio[index].at - driver.audio[index - 1].at - kAudioPacketTime);
  }
  return longest;
}

const Picture& InputTest::shown() {
  while (brightness.size() < driver.frames.size()) {
    shown_ = decoder_.decode(driver.frames[brightness.size()].payload).value();
    brightness.push_back(*shown_.row(0, 0));
  }
  return shown_;
}

bool InputTest::run_until_size(PictureSize size) {
  return driver.run_until([&] { return shown().size() == size; });
}

bool InputTest::run_for_frames(std::size_t count) {
  const std::size_t wanted = driver.frames.size() + count;
  return driver.run_until([&] { return driver.frames.size() >= wanted; });
}

std::vector<Duration> InputTest::beep_delays() {
  shown();
  std::vector<Duration> delays;
  for (const Instant beep : beep_starts(driver.audio)) {
    // The last dark frame and the first bright one bound the flash, however many captures were skipped.
    for (std::size_t frame = 1; frame < brightness.size(); ++frame) {
      const Instant bright = driver.frames[frame].capture.at;
      if (brightness[frame - 1] < 128 && brightness[frame] > 128 && std::chrono::abs(beep - bright) < 500ms) {
        delays.push_back(beep - std::clamp(beep, driver.frames[frame - 1].capture.at, bright));
      }
    }
  }
  return delays;
}

}  // namespace holdfast
