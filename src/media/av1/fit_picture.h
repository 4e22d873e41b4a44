#pragma once

#include "media/av1/picture.h"

namespace holdfast::inline media {

// All of the picture at another size, with black bars if the shapes differ.
SharedPicture fit_picture(const Picture& from, PictureSize size);

// Each side is halved, and rounded up to an even number.
PictureSize half_of(PictureSize size);
SharedPicture halve_picture(const Picture& from);

}  // namespace holdfast::inline media
