#include "media/input/demuxer.h"

#include <fstream>
#include <thread>

#include "tools.h"

namespace holdfast {
namespace {

// Gives a stream's bytes one packet at a time, and can stand in for a pause of the whole process.
class PausingFeed final : public ByteFeed {
 public:
  explicit PausingFeed(const std::string& file) : file_(file, std::ios::binary) {}

  int read(std::span<std::uint8_t> into) override {
    if (std::exchange(pauses, false)) {
      std::this_thread::sleep_for(2s);
      return 0;
    }
    file_.read(reinterpret_cast<char*>(into.data()), 188);
    return file_.gcount() > 0 ? static_cast<int>(file_.gcount()) : AVERROR_EOF;
  }

  bool pauses = false;

 private:
  std::ifstream file_;
};

class Patience : public InputTest {};

TEST_F(Patience, IsNotSpentByAPauseOfTheEncoderItself) {
  auto feed = std::make_unique<PausingFeed>(make("talk.ts", flashes_and_beeps("64x64", 5)));
  PausingFeed& sender = *feed;
  const auto demuxer = Demuxer::open({.kind = InputKind::kNetwork}, {}, {}, std::move(feed)).value();
  sender.pauses = true;
  while (true) {
    const auto packet = demuxer->read(1500ms);
    ASSERT_TRUE(packet.has_value()) << packet.error();
    if (*packet == nullptr) break;
  }
  EXPECT_FALSE(sender.pauses);
}

}  // namespace
}  // namespace holdfast
