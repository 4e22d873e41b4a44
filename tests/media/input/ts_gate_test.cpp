#include "media/input/ts_gate.h"

#include <fstream>

#include "tools.h"

namespace holdfast {
namespace {

constexpr std::size_t kPacketBytes = 188;
constexpr int kVideoPid = 0x100;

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

class ExactFit : public Gate, public testing::WithParamInterface<std::string> {
 protected:
  // Lengthens the header of the last PES until that fills its last packet. Returns where it begins.
  static std::size_t fit_last_picture(Bytes& clip) {
    constexpr std::size_t kRoom = kPacketBytes - 4;
    std::size_t begins = 0;
    Bytes pes;
    for (std::size_t place = 0; place < clip.size(); place += kPacketBytes) {
      const TsPacket packet(ByteView(clip).subspan(place, kPacketBytes));
      if (packet.pid != kVideoPid) continue;
      if (packet.starts) {
        begins = place;
        pes.clear();
      }
      pes.insert(pes.end(), packet.payload.begin(), packet.payload.end());
    }
    const std::size_t lacking = kRoom - (pes.size() % kRoom);
    pes.insert(pes.begin() + 9 + pes[8], lacking, 0xff);
    pes[8] += lacking;
    clip.resize(begins);
    for (auto next = pes.begin(); next != pes.end(); next += kRoom) {
      clip.insert(clip.end(), {0x47, static_cast<std::uint8_t>(next == pes.begin() ? 0x41 : 1), 0, 0x10});
      clip.insert(clip.end(), next, next + kRoom);
    }
    return begins;
  }
};
INSTANTIATE_TEST_SUITE_P(Of, ExactFit,
                         testing::Values("-frames:v 1", "-frames:v 40 -g 25 -tune zerolatency -slices 4",
                                         "-frames:v 40 -x264-params b-adapt=0",
                                         "-frames:v 40 -preset ultrafast", "-frames:v 40 -c:v mpeg2video",
                                         "-frames:v 40 -c:v mpeg4",
                                         "-frames:v 40 -c:v libx265 -x265-params log-level=0"));

TEST_P(ExactFit, APictureThatFillsItsLastPacketIsPassedOnButNoPartOfIt) {
  Bytes clip = bytes_of("-b:v 2M " + GetParam());
  const std::size_t begins = fit_last_picture(clip);
  pass(ByteView(clip).first(begins));
  for (std::size_t place = begins; place < clip.size(); place += kPacketBytes) {
    ASSERT_EQ(gate.stop(), TsGate::Stop::kNone) << "with " << clip.size() - place << " bytes to come";
    pass(ByteView(clip).subspan(place, kPacketBytes), kStillTime);
  }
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
