#pragma once

#include <memory>

#include "core/base/slots.h"
#include "media/archive/archive_reader.h"
#include "media/av1/dav1d_decoder.h"

namespace holdfast::inline media {

// Stands in for a decoder while no picture is wanted. It keeps only the frames that each slot's picture
// follows from, back to a key or a checkpoint, so any place in a lecture is reached in seconds. A copy of it
// is a cheap snapshot.
class PictureChains {
 public:
  void add(const PlayedEntry& entry);
  // A checkpoint of a picture that it has.
  void shorten(const Frame& checkpoint);

  // The last that is not cut, and the size of its stream.
  [[nodiscard]] std::optional<std::pair<Picture, PictureSize>> picture() const;
  // Leaves it as if it had decoded every frame.
  void restore(Dav1dDecoder& decoder) const;

 private:
  struct Link;
  using Chain = std::shared_ptr<Link>;
  using Pictures = std::map<const Link*, Picture>;

  static void decode(const Link* link, Dav1dDecoder& decoder, Pictures& known);

  Slots<Chain> slots_;
  Chain shown_;
};

}  // namespace holdfast::inline media
