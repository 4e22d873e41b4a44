#include <optional>
#include <sstream>

#include "core/base/invariant.h"
#include "media/input/playlist_place.h"

using namespace holdfast;

// Successive readings of one list, with a form feed between them.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::istringstream readings(std::string(data, data + size));
  std::optional<PlaylistPlace> place;
  Instant now{};
  for (std::string text; std::getline(readings, text, '\f'); now += 2s) {
    const auto list =
        parse_playlist(text, size % 2 == 0 ? "https://host/a/list.m3u8?key=/" : "file:list.m3u8");
    if (!list) continue;
    if (place) {
      place->update(now, *list);
    } else {
      place.emplace(*list).begin_beside(PlaylistPlace(*list));
    }
    for (; place->next() != nullptr; place->advance())
      invariant(place->next()->media.offset >= 0, "a range begins within its file");
  }
  return 0;
}
