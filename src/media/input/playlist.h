#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "core/base/time.h"

namespace holdfast::inline media {

// An HLS playlist, as RFC 8216 lays it out. Its URLs are whole.
struct Playlist {
  // A resource, or a range of one.
  struct Part {
    std::string url;
    std::int64_t offset = 0;
    std::optional<std::int64_t> bytes;
    std::string key_url;  // if it is encrypted with AES-128
    std::string iv;       // in hex

    // Servers sign URLs anew for each request, so only the file's name and the range count.
    [[nodiscard]] bool is_same_as(const Part& other) const;
  };

  struct Segment {
    std::int64_t number = 0;
    Part media;
    Part header;  // with no URL if it needs none
    bool follows_joint = false;
    bool is_gap = false;  // it has a number, and no media
  };

  // Only in a master playlist: the largest variant's list, and that of its sound if that is listed apart.
  std::string variant_url;
  std::string sound_url;

  std::vector<Segment> segments;
  Duration target{};  // the longest that a segment may be
  bool is_closed = false;
};

// Whether these first bytes are a playlist's.
bool is_playlist_text(std::string_view text);
// `url` is where the text came from.
tl::expected<Playlist, std::string> parse_playlist(std::string_view text, const std::string& url);

}  // namespace holdfast::inline media
