#include "media/input/demo_desktop.h"

#include <cairo.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <ctime>
#include <numbers>
#include <string>

namespace holdfast::inline media {
namespace {

struct Box {
  double x = 0;
  double y = 0;
  double width = 0;
  double height = 0;
};

struct Font {
  const char* family = "sans-serif";
  double size = 26;
  std::uint32_t colour = 0x1f2933;
  cairo_font_weight_t weight = CAIRO_FONT_WEIGHT_NORMAL;
};

constexpr Box kScreen{0, 0, 2560, 1440};
constexpr Box kMainWindow{48, 96, 1792, 1296};
constexpr Box kClockWindow{1888, 96, 624, 304};
constexpr Box kBallWindow{1888, 448, 624, 432};
constexpr Box kNotesWindow{1888, 928, 624, 464};
constexpr double kTitleHeight = 48;
constexpr std::uint32_t kAccent = 0x1668b8;
constexpr double kSceneSeconds = 10;

// Each is a title and three points.
constexpr std::array<std::array<const char*, 4>, 4> kSlides = {{
    {"One desktop, three thousand screens", "The encoder sends each frame to a fleet of relays.",
     "Each relay serves its own viewers, and repairs their losses.", "A viewer needs nothing but a browser."},
    {"The gate", "A frame is a change to an earlier picture, its reference.",
     "A relay sends it only to those who have confirmed that picture.",
     "So no viewer ever decodes a wrong one."},
    {"When packets are lost", "Parity rebuilds most of them, with no round trip.",
     "Frames that nothing depends on are simply skipped.", "One viewer's bad link costs the others nothing."},
    {"Joining late", "A newcomer is sent an exact copy of a recent picture.",
     "It then follows the same frames as everyone else.", "Those already watching download nothing extra."},
}};

constexpr std::array kProgram = {
    "# The chance that a frame arrives whole, with and without parity.",
    "from math import comb",
    "",
    "def arrives(pieces: int, parity: int, loss: float) -> float:",
    "    sent = pieces + parity",
    "    return sum(comb(sent, lost) * loss**lost * (1 - loss) ** (sent - lost)",
    "               for lost in range(parity + 1))",
    "",
    "for parity in range(5):",
    "    print(parity, arrives(6, parity, 0.08))",
};

constexpr std::array kNotes = {
    "This desktop is drawn by the encoder,",
    "compressed as AV1, and sent through",
    "a relay to this page.",
    "",
    "The clock is the encoder's: compare",
    "it with yours to see the delay.",
    "A note sounds as the ball lands.",
};

class Painter {
 public:
  explicit Painter(AVFrame& frame)
      : surface_(cairo_image_surface_create_for_data(frame.data[0], CAIRO_FORMAT_RGB24, frame.width,
                                                     frame.height, frame.linesize[0]),
                 cairo_surface_destroy),
        cairo_(cairo_create(surface_.get()), cairo_destroy) {}

  void fill(Box box, std::uint32_t colour) {
    use(colour);
    cairo_rectangle(cairo_.get(), box.x, box.y, box.width, box.height);
    cairo_fill(cairo_.get());
  }

  void disc(double x, double y, double radius, std::uint32_t colour) {
    use(colour);
    cairo_new_path(cairo_.get());
    cairo_arc(cairo_.get(), x, y, radius, 0, 2 * std::numbers::pi);
    cairo_fill(cairo_.get());
  }

  void text(double x, double y, const Font& font, const std::string& words) {
    use(font.colour);
    cairo_select_font_face(cairo_.get(), font.family, CAIRO_FONT_SLANT_NORMAL, font.weight);
    cairo_set_font_size(cairo_.get(), font.size);
    cairo_move_to(cairo_.get(), std::round(x), std::round(y));
    cairo_show_text(cairo_.get(), words.c_str());
  }

  // Until the next window, drawing is clipped to this one's body and measured from its corner.
  void window(Box box, const std::string& title, std::uint32_t background) {
    cairo_identity_matrix(cairo_.get());
    cairo_reset_clip(cairo_.get());
    fill({box.x, box.y, box.width, kTitleHeight}, 0xdfe4ea);
    text(box.x + 24, box.y + 33, {.size = 22}, title);
    disc(box.x + box.width - 28, box.y + 24, 9, 0x9aa5b1);
    cairo_translate(cairo_.get(), box.x, box.y + kTitleHeight);
    cairo_rectangle(cairo_.get(), 0, 0, box.width, box.height - kTitleHeight);
    cairo_clip(cairo_.get());
    fill({0, 0, box.width, box.height}, background);
  }

 private:
  void use(std::uint32_t colour) {
    const auto part = [colour](int shift) { return ((colour >> shift) & 0xff) / 255.0; };
    cairo_set_source_rgb(cairo_.get(), part(16), part(8), part(0));
  }

  std::unique_ptr<cairo_surface_t, decltype(&cairo_surface_destroy)> surface_;
  std::unique_ptr<cairo_t, decltype(&cairo_destroy)> cairo_;
};

void draw_slide(Painter& paint, std::size_t number) {
  const auto& slide = kSlides[number % kSlides.size()];
  paint.window(kMainWindow, "Slides", 0xffffff);
  paint.text(110, 190, {.size = 68, .colour = kAccent, .weight = CAIRO_FONT_WEIGHT_BOLD}, slide[0]);
  for (int point = 1; point < std::ssize(slide); ++point) {
    paint.disc(124, 225 + (100 * point), 9, kAccent);
    paint.text(160, 240 + (100 * point), {.size = 44}, slide[point]);
  }
  // The reference tree: each frame hangs from the one that it predicts from.
  const auto row = [](unsigned frame) { return 760 + (110 * (frame % 8 == 0 ? 0 : std::popcount(frame))); };
  const auto column = [](unsigned frame) { return 200 + (174 * static_cast<double>(frame)); };
  for (unsigned frame = 8; frame > 0; --frame) {
    const unsigned parent = frame & (frame - 1);
    paint.fill({column(parent), row(parent) - 2.0, column(frame) - column(parent) + 2, 4}, 0x9aa5b1);
    paint.fill({column(frame) - 2, row(parent) + 0.0, 4, row(frame) - row(parent) + 0.0}, 0x9aa5b1);
  }
  for (unsigned frame = 0; frame <= 8; ++frame) {
    paint.disc(column(frame), row(frame), 38, frame % 8 == 0 ? kAccent : 0x2f9e8f);
    paint.text(column(frame) - 11, row(frame) + 13, {.size = 36, .colour = 0xffffff}, std::to_string(frame));
  }
}

void draw_editor(Painter& paint, double seconds) {
  paint.window(kMainWindow, "parity.py", 0x1b2230);
  auto typed = static_cast<std::size_t>(240 + (seconds * 11));
  for (int line = 0; line < std::ssize(kProgram); ++line) {
    const std::string whole = kProgram[line];
    const double y = 70 + (52 * line);
    paint.text(30, y, {"monospace", 34, 0x66738a}, std::to_string(line + 1));
    paint.text(110, y, {"monospace", 34, whole.starts_with('#') ? 0x8fc98fU : 0xe4e9f2U},
               whole.substr(0, typed) + (typed <= whole.size() ? "_" : ""));
    if (typed <= whole.size()) return;
    typed -= whole.size() + 1;
  }
}

void draw_handout(Painter& paint, double seconds) {
  constexpr int kLineHeight = 56;
  paint.window(kMainWindow, "Handout", 0xfdfbf5);
  // It scrolls for two seconds out of three.
  const double scrolled =
      std::round(330 * ((2 * std::floor(seconds / 3)) + std::min(2.0, std::fmod(seconds, 3))));
  const auto first = static_cast<std::size_t>(scrolled / kLineHeight);
  for (std::size_t line = first; line <= first + 24; ++line) {
    const double y = static_cast<double>(line * kLineHeight) - scrolled + 40;
    const std::size_t section = line / 5;
    const auto& slide = kSlides[section % kSlides.size()];
    if (line % 5 == 1) {
      paint.text(110, y, {"serif", 38, kAccent, CAIRO_FONT_WEIGHT_BOLD},
                 std::to_string(section + 1) + ". " + slide[0]);
    } else if (line % 5 > 1) {
      paint.text(110, y, {"serif", 32}, slide[(line % 5) - 1]);
    }
  }
}

std::string clock_text(std::chrono::system_clock::time_point wall) {
  const std::time_t whole = std::chrono::system_clock::to_time_t(wall);
  std::tm local{};
  std::array<char, 16> text{};
  std::strftime(text.data(), text.size(), "%H:%M:%S.", localtime_r(&whole, &local));
  return text.data() + std::to_string(1000 + (wall.time_since_epoch() / 1ms % 1000)).substr(1);
}

}  // namespace

Owned<AVFrame> draw_demo_desktop(Duration elapsed, std::chrono::system_clock::time_point wall) {
  Owned<AVFrame> frame = allocate_frame(AV_PIX_FMT_0RGB32, kScreen.width, kScreen.height);
  Painter paint(*frame);
  paint.fill(kScreen, 0x27496d);
  paint.fill({0, 0, kScreen.width, 48}, 0x14202e);
  paint.text(48, 33, {.size = 24, .colour = 0xffffff, .weight = CAIRO_FONT_WEIGHT_BOLD}, "Holdfast demo");

  const double seconds = to_seconds(elapsed);
  const auto scene = static_cast<std::size_t>(seconds / kSceneSeconds);
  const double into_scene = std::fmod(seconds, kSceneSeconds);
  if (scene % 3 == 0) draw_slide(paint, (2 * (scene / 3)) + (into_scene < kSceneSeconds / 2 ? 0 : 1));
  if (scene % 3 == 1) draw_editor(paint, into_scene);
  if (scene % 3 == 2) draw_handout(paint, into_scene);

  paint.window(kClockWindow, "Clock", 0xffffff);
  paint.text(46, 155, {"monospace", 74}, clock_text(wall));

  paint.window(kBallWindow, "Motion", 0xf1f5f9);
  const double flight = std::fmod(seconds, 1);
  paint.fill({0, 352, kBallWindow.width, 32}, 0x2f9e8f);
  paint.disc(72 + (120 * std::abs(std::fmod(seconds, 8) - 4)), 322 - (1080 * flight * (1 - flight)), 30,
             0xe8590c);

  paint.window(kNotesWindow, "Notes", 0xfff8d6);
  for (int line = 0; line < std::ssize(kNotes); ++line) paint.text(32, 64 + (48 * line), {}, kNotes[line]);
  return frame;
}

}  // namespace holdfast::inline media

// Fontconfig, which cairo loads once, links its settings by offsets that LeakSanitizer cannot follow.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() {
  return "leak:libfontconfig.so\n";
}
