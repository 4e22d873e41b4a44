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

// Each line stays until the next, or until it has been read. Lines that came together take turns.
std::vector<Cue> cues_of(const TimedTexts& lines);
std::string write_webvtt(const TimedTexts& lines);

}  // namespace holdfast::inline media
