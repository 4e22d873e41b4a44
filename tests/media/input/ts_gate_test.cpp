#include "media/input/ts_gate.h"

#include <fstream>

#include "tools.h"

namespace holdfast {
namespace {

constexpr std::size_t kPacketBytes = 188;

class Gate : public InputTest {
 protected:
  Bytes bytes_of(const std::string& options) {
    std::ifstream file(make("clip.ts", "-f lavfi -i testsrc2=s=320x180 -c:v libx264 " + options));
    return {std::istreambuf_iterator<char>(file), {}};
  }

  // Gives them in pieces that do not fit the packets, and returns what came out.
  Bytes pass(ByteView bytes, Duration then_waited = {}) {
    Bytes passed;
    Bytes piece(100);
    const auto drain = [&] {
      while (const std::size_t count = gate.take(piece)) {
        passed.insert(passed.end(), piece.begin(), piece.begin() + static_cast<std::ptrdiff_t>(count));
      }
    };
    for (; !bytes.empty(); bytes = bytes.subspan(std::min<std::size_t>(1000, bytes.size()))) {
      gate.put(bytes.first(std::min<std::size_t>(1000, bytes.size())), {});
      drain();
    }
    gate.put({}, then_waited);
    drain();
    return passed;
  }

  TsGate gate;
};

TEST_F(Gate, StopsAfterAWholePictureButNotInAStallWithinOne) {
  const Bytes picture = bytes_of("-frames:v 1");
  const std::size_t half = picture.size() / kPacketBytes / 2 * kPacketBytes;
  EXPECT_EQ(pass(ByteView(picture).first(half), 10s).size(), half);
  EXPECT_EQ(gate.stop(), TsGate::Stop::kNone);
  EXPECT_EQ(pass(ByteView(picture).subspan(half), 1s).size(), picture.size() - half);
  EXPECT_EQ(gate.stop(), TsGate::Stop::kStill);
}

TEST_F(Gate, StopsOnlyForTablesThatSaySomethingNew) {
  for (const char* options : {"-t 1", "-t 1 -tables_version 5"}) {
    const Bytes clip = bytes_of(options);
    EXPECT_EQ(pass(clip), clip);
  }
  const Bytes moved = bytes_of("-t 1 -mpegts_start_pid 0x200");
  Bytes passed = pass(moved);
  EXPECT_EQ(gate.stop(), TsGate::Stop::kNewTables);
  gate.go_on();
  const Bytes rest = pass({});
  passed.insert(passed.end(), rest.begin(), rest.end());
  EXPECT_EQ(passed, moved);
}

}  // namespace
}  // namespace holdfast
