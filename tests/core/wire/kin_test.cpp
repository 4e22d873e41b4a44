#include "core/wire/kin.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

std::uint64_t kin_of_piece(std::uint64_t sequence, std::uint64_t frame) {
  const wire::Piece piece{.sequence = sequence, .frame = {.id = FrameId{frame}}, .frame_bytes = 70};
  return wire::kin_of(wire::write(piece).view());
}

TEST(Kin, IsAPiecesFrameOrElseTheType) {
  EXPECT_EQ(kin_of_piece(127, 5), kin_of_piece(128, 5));
  EXPECT_NE(kin_of_piece(127, 5), kin_of_piece(128, 6));
  const auto kin_of_sound = [](std::uint32_t epoch) {
    return wire::kin_of(wire::write(wire::Sound{epoch}).view());
  };
  EXPECT_EQ(kin_of_sound(1), kin_of_sound(2));
  EXPECT_NE(kin_of_sound(1), kin_of_piece(1, wire::Sound::kType));
}

}  // namespace
}  // namespace holdfast
