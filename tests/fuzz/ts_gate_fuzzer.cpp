#include <algorithm>
#include <array>

#include "core/base/invariant.h"
#include "media/input/ts_gate.h"

using namespace holdfast;

// Each piece is a byte of waiting, a byte of length, and its bytes. After an odd wait they are padded to a
// whole packet, which mutation alone would seldom keep.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t kPacketBytes = 188;
  TsGate gate;
  Bytes given;
  Bytes passed;
  for (ByteView rest(data, size); rest.size() >= 2;) {
    const std::uint8_t wait = rest[0];
    const ByteView stated = rest.subspan(2, std::min<std::size_t>(rest[1], rest.size() - 2));
    rest = rest.subspan(2 + stated.size());
    Bytes piece(stated.begin(), stated.end());
    if (wait % 2 == 1) piece.resize(kPacketBytes, 0xff);
    given.insert(given.end(), piece.begin(), piece.end());
    gate.put(piece, wait * 1ms);
    for (std::array<std::uint8_t, 100> buffer{};; gate.go_on()) {
      while (const std::size_t count = gate.take(buffer))
        passed.insert(passed.end(), buffer.begin(), buffer.begin() + count);
      if (gate.stop() == TsGate::Stop::kNone) break;
    }
  }
  invariant(
      given.size() - passed.size() < kPacketBytes && std::equal(passed.begin(), passed.end(), given.begin()),
      "all but part of a packet is passed on unchanged");
  return 0;
}
