#pragma once

#include <vector>

#include "media/av1/change_guess.h"
#include "media/av1/dense/square.h"

namespace holdfast::inline media {

// Follows the captures, to tell how far the page has scrolled and where a film or a camera plays.
class FilmFinder {
 public:
  void watch(const SharedPicture& picture);

  // The sum of all its steps.
  [[nodiscard]] Shift scrolled() const { return scrolled_; }
  // For each cell.
  [[nodiscard]] const std::vector<bool>& is_film() const { return is_film_; }
  // Round the largest film, with its sides between superblocks. It seldom changes while that plays.
  [[nodiscard]] const Area& window() const { return window_; }
  // Gives the window a margin for as long as this film plays. Tells if it has grown.
  bool widen();
  // The film fills the screen, or all but some margins with little text.
  [[nodiscard]] bool is_full_screen() const { return is_full_screen_; }

 private:
  void warm(const Picture& before, const Picture& picture);
  [[nodiscard]] Area largest_film(PictureSize size) const;

  SharedPicture last_;
  Shift scrolled_;
  std::vector<std::uint8_t> warmth_;
  std::vector<bool> is_film_;
  Area window_;
  bool is_widened_ = false;
  bool is_full_screen_ = false;
};

}  // namespace holdfast::inline media
