#include "av1_kit/pictures.h"

#include "base/random.h"
#include "input/demo_desktop.h"
#include "input/picture_converter.h"

namespace holdfast {

SharedPicture desktop_at(Duration elapsed) {
  return PictureConverter().convert(*draw_demo_desktop(elapsed, {}));
}

SharedPicture part_of(const Picture& whole, int left, int top, PictureSize size) {
  auto part = std::make_shared<Picture>(size);
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int halve = plane == 0 ? 0 : 1;
    part->fill_plane(plane, whole.row(plane, top >> halve) + (left >> halve), whole.width(plane));
  }
  return part;
}

SharedPicture noise(PictureSize size, std::uint64_t seed, unsigned strength) {
  auto picture = std::make_shared<Picture>(size);
  Random random(seed);
  std::generate_n(picture->row(0, 0), picture->bytes().size(),
                  [&] { return 128 - (strength / 2) + random.below(strength); });
  return picture;
}

std::vector<SharedPicture> varied_pictures(PictureSize size) {
  const SharedPicture slide = desktop_at(0s);
  const SharedPicture handout = desktop_at(20s);
  std::vector<SharedPicture> pictures;
  pictures.reserve(106);
  for (int step = 0; step < 30; ++step) pictures.push_back(part_of(*handout, 100, 100 + (step * 14), size));
  pictures.insert(pictures.end(), 40, part_of(*slide, 100, 200, size));
  for (unsigned step = 0; step < 6; ++step) pictures.push_back(noise(size, step, 80));
  for (int step = 0; step < 30; ++step) pictures.push_back(part_of(*slide, 1200 + (step * 6), 60, size));
  return pictures;
}

}  // namespace holdfast
