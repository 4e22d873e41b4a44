#pragma once

#include "core/base/bytes.h"
#include "core/base/take.h"

// A frame or a packet of sound that came late says so in its codec's padding. Decoders ignore that, and it
// stays with the bytes through every relay, cache and archive.
namespace holdfast::inline core {

// When a sender made a picture or a sound, as closely as can be known.
struct Made {
  Instant earliest;
  Instant latest;
};

// How long before its capture that was. Both are zero for one that has no mark.
struct Age {
  Duration least{};
  Duration most{};
};

// What may be older than this is marked.
inline constexpr Duration kUnmarkedAge = 1s;
inline constexpr std::size_t kSoundMarkBytes = 7;

void mark_picture(Bytes& av1, Instant captured, const Made& made);
// The packet must be of one frame.
void mark_sound(Bytes& opus, Instant captured, const Made& made);
Age age_of_picture(ByteView av1);
Age age_of_sound(ByteView opus);

// The take stands in the place of the age. To release 0.7.0, sound that is off the record is of any age.
void seal_sound(Bytes& opus, Take take);
Take take_of_sound(ByteView opus);

}  // namespace holdfast::inline core
