#include "media/replay/cues.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline media {
namespace {

using namespace std::chrono_literals;

constexpr ReplayTime kShortestTurn = 500ms;
constexpr ReplayTime kLatestTurn = 5s;
constexpr ReplayTime kReadingOfAByte = 50ms;
// As the live page does, it hurries when more than this is unread.
constexpr ReplayTime kMostUnread = 15s;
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

ReplayTime reading_of(std::string_view text) {
  return kReadingOfAByte * std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

std::vector<Cue> cues_of(const TimedTexts& lines) {
  std::vector<Cue> cues;
  ReplayTime all_read_at{};
  for (const auto& [at, text] : lines) {
    ReplayTime from = std::max(at, 0ms);
    if (!cues.empty()) {
      Cue& last = cues.back();
      from = std::max(std::clamp(last.from + kShortestTurn, from, from + kLatestTurn), last.from + 1ms);
      from = std::max(from, all_read_at);
      last.until = std::min(last.until, from);
    }
    const ReplayTime unread = std::max(all_read_at - at, 0ms);
    all_read_at =
        at + unread + reading_of(text) * kMostUnread.count() / std::max(unread, kMostUnread).count();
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
