#include "kits/av1_kit/pictures.h"

#include <cairo.h>

#include <array>
#include <cmath>

#include "core/base/random.h"
#include "media/input/demo_desktop.h"
#include "media/input/picture_converter.h"

namespace holdfast {

SharedPicture desktop_at(Duration elapsed) {
  return PictureConverter().convert(*draw_demo_desktop(elapsed, {}));
}

SharedPicture small_text(PictureSize size) {
  const Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_PIX_FMT_RGB32;
  frame->width = size.width;
  frame->height = size.height;
  av_frame_get_buffer(frame.get(), 0);
  cairo_surface_t* surface = cairo_image_surface_create_for_data(frame->data[0], CAIRO_FORMAT_RGB24,
                                                                 size.width, size.height, frame->linesize[0]);
  cairo_t* pen = cairo_create(surface);
  cairo_set_source_rgb(pen, 0.12, 0.12, 0.18);
  cairo_paint(pen);
  cairo_select_font_face(pen, "DejaVu Sans Mono", CAIRO_FONT_SLANT_NORMAL, CAIRO_FONT_WEIGHT_NORMAL);
  cairo_set_font_size(pen, 13);
  constexpr std::array kWords{"return ", "viewer.", "frame",     "::",  "(slot, ",
                              "0x1f); ", "if ",     "parity = ", "    "};
  constexpr std::array<std::array<double, 3>, 4> kInks{
      {{0.87, 0.87, 0.93}, {0.87, 0.87, 0.93}, {0.8, 0.6, 1}, {0.6, 0.87, 0.53}}};
  Random random(1);
  for (int y = 18; y < size.height; y += 18) {
    for (int x = 20; x < size.width; x += 640) {
      cairo_move_to(pen, x, y);
      for (std::uint64_t words = random.below(12); words > 0; --words) {
        const auto [red, green, blue] = kInks[random.below(kInks.size())];
        cairo_set_source_rgb(pen, red, green, blue);
        cairo_show_text(pen, kWords[random.below(kWords.size())]);
      }
    }
  }
  cairo_destroy(pen);
  cairo_surface_destroy(surface);
  return PictureConverter().convert(*frame);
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

SharedPicture drifting_film(PictureSize size, int capture) {
  auto picture = std::make_shared<Picture>(*noise(size, 1, 1));
  std::vector<double> across(size.width);
  for (int x = 0; x < size.width; ++x)
    across[x] = std::sin((x + (2.5 * capture)) / 23) + (0.4 * std::sin((x + (2.5 * capture)) / 9));
  for (int y = 0; y < size.height; ++y) {
    const double down = std::cos((y - (1.5 * capture)) / 17);
    for (int x = 0; x < size.width; ++x)
      picture->row(0, y)[x] = static_cast<std::uint8_t>(125 + (35 * across[x]) + (35 * down));
  }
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
