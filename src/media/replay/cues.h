#pragma once

#include <map>

#include "media/replay/packet_coder.h"

namespace holdfast::inline media {

struct Cue {
  ReplayTime from;
  ReplayTime until;
  std::string text;
};

using TimedTexts = std::multimap<ReplayTime, std::string>;

// No line waits longer for its turn.
inline constexpr std::chrono::seconds kLatestCue{30};

// Each line stays until the next, or until it has been read. Lines that came together take turns.
std::vector<Cue> cues_of(const TimedTexts& lines);
std::string write_webvtt(const TimedTexts& lines);
// For a file that the above has written. The texts stay markup.
std::vector<Cue> read_webvtt(const std::string& file);
std::string write_webvtt(const std::vector<Cue>& cues);

}  // namespace holdfast::inline media
