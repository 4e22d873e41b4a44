#pragma once

#include "media/av1/picture.h"

namespace holdfast::inline media {

// All of the picture at another size, with black bars if the shapes differ.
SharedPicture fit_picture(const Picture& from, PictureSize size);

}  // namespace holdfast::inline media
