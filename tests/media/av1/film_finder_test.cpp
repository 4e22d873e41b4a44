#include "media/av1/dense/film_finder.h"

#include <gtest/gtest.h>

#include "kits/av1_kit/pictures.h"

namespace holdfast {
namespace {

TEST(FilmFinder, AFilmThatBeginsBesideACameraGetsAWindowOfItsOwn) {
  constexpr Area kCamera{1088, 0, {192, 128}};
  constexpr Area kFilm{256, 192, {640, 384}};
  const SharedPicture page = small_text({1280, 720});
  FilmFinder finder;
  for (int capture = 0; capture < 12; ++capture) {
    auto picture = std::make_shared<Picture>(*page);
    picture->paste(drifting_film(kCamera.size, capture)->view(), kCamera.left, kCamera.top);
    if (capture >= 6) picture->paste(drifting_film(kFilm.size, capture)->view(), kFilm.left, kFilm.top);
    finder.watch(picture);
    if (capture != 5) continue;
    EXPECT_EQ(finder.window(), kCamera);
  }
  EXPECT_TRUE(finder.window().holds(kFilm));
  EXPECT_LE(finder.window().right(), kCamera.left);
  EXPECT_FALSE(finder.is_full_screen());
}

}  // namespace
}  // namespace holdfast
