#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "service/config/load.h"

namespace holdfast {
namespace {

TEST(InputPath, ARelativeOneStartsFromTheConfigFilesFolder) {
  std::string pattern = std::filesystem::temp_directory_path() / "holdfast-input-path-XXXXXX";
  const std::filesystem::path folder = mkdtemp(pattern.data());
  const auto load = [&](const std::string& input) {
    std::ofstream(folder / "fleet.toml")
        << "[encoder]\ninput = '" << input << "'\naudio_input = '" << input << "'";
    const Settings settings = load_settings({.file = folder / "fleet.toml"});
    EXPECT_EQ(settings.encoder.audio_input, settings.encoder.input);
    return settings.encoder.input;
  };
  std::ofstream(folder / "week 1: talk.mp4") << "a film";
  for (const char* name : {"talk.mp4", "week 1: talk.mp4"}) EXPECT_EQ(load(name), folder / name);
  for (const char* other : {"-", "demo", ":0", "pulse:default", "srt://127.0.0.1:9000", "/dev/video0"}) {
    EXPECT_EQ(load(other), other);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace holdfast
