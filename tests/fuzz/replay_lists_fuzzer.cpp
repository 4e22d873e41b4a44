// The lists in the folder of a copy that seeks, which a disk may damage and another recorder sends.
#include "core/base/invariant.h"
#include "media/replay/copy_folder.h"
#include "media/replay/cues.h"

using namespace holdfast;

namespace {

void try_as_playlist(const std::string& text) {
  const CopyPlaylist playlist = CopyPlaylist::parse(text);
  ReplayTime end{};
  for (const Segment& segment : playlist.segments) {
    invariant(segment.from == std::exchange(end, segment.until) && segment.from <= end, "segments follow on");
    for (const std::string& name : {segment.name, segment.header})
      invariant(name.find('/') == std::string::npos, "a name leads out of no folder");
  }
  const CopyPlaylist again = CopyPlaylist::parse(playlist.text());
  invariant(again.text() == playlist.text() && again.length() == end, "it is read as it was written");
}

void try_as_webvtt(const std::string& text) {
  const std::vector<Cue> cues = read_webvtt(text);
  invariant(read_webvtt(write_webvtt(cues)).size() == cues.size(), "no cue is lost or made up");
  const std::vector<Cue> one = read_webvtt(write_webvtt(TimedTexts{{1s, text}}));
  invariant(one.size() == 1 && one[0].from == 1s, "any caption is one cue");
  invariant(one[0].text.find_first_of("<>") == std::string::npos, "a caption has no markup");
}

void try_as_clock(const std::string& text) {
  const CopyClock clock = CopyClock::parse(text);
  const Cuts cuts = clock.cuts_of({10s, 20s});
  for (const Cut& cut : cuts) invariant(0s <= cut.from && cut.from <= cut.until, "a cut runs forward");
  for (const PlayedSpan& span : clock.spans_of(cuts)) invariant(span.from >= 0s, "a span is in the copy");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  try_as_playlist(text);
  try_as_webvtt(text);
  try_as_clock(text);
  return 0;
}
