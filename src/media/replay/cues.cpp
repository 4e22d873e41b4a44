#include "media/replay/cues.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline media {
namespace {

using namespace std::chrono_literals;

constexpr ReplayTime kShortestTurn = 500ms;
constexpr ReplayTime kLatestTurn = 5s;
constexpr ReplayTime kReadingOfAByte = 50ms;
constexpr ReplayTime kLinger = 3s;

std::string timestamp(ReplayTime at) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", at / 1h, at / 1min % 60, at / 1s % 60, at.count() % 1000);
}

// A cue's text is markup, and a blank line would end it.
std::string escaped(std::string_view text) {
  std::string result;
  for (const char each : text) {
    const std::string_view entity = each == '&' ? "&amp;" : each == '<' ? "&lt;" : each == '>' ? "&gt;" : "";
    result += entity;
    if (entity.empty()) result += each == '\n' || each == '\r' ? ' ' : each;
  }
  return result;
}

}  // namespace

std::vector<Cue> cues_of(const TimedTexts& lines) {
  std::vector<Cue> cues;
  for (const auto& [at, text] : lines) {
    ReplayTime from = std::max(at, 0ms);
    if (!cues.empty()) {
      Cue& last = cues.back();
      from = std::max(std::clamp(last.from + kShortestTurn, from, from + kLatestTurn), last.from + 1ms);
      last.until = std::min(last.until, from);
    }
    cues.push_back({from, from + kLinger + kReadingOfAByte * std::ssize(text), text});
  }
  return cues;
}

std::string write_webvtt(const TimedTexts& lines) {
  std::string file = "WEBVTT\n";
  for (const Cue& cue : cues_of(lines))
    file += fmt::format("\n{} --> {}\n{}\n", timestamp(cue.from), timestamp(cue.until), escaped(cue.text));
  return file;
}

}  // namespace holdfast::inline media
