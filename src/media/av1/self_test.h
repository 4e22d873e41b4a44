#pragma once

namespace holdfast::inline media {

// Whether dav1d sees the pixels that libaom believes it does, over a short stream with a takeover and a join
// key. If not, no frame would pass its check. It takes a few milliseconds.
bool encoder_and_decoder_agree();

}  // namespace holdfast::inline media
