#include "media/replay/cues.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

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
  std::vector<Cue> cues = cues_of(lines);
  for (Cue& cue : cues) cue.text = escaped(cue.text);
  return write_webvtt(cues);
}

std::string write_webvtt(const std::vector<Cue>& cues) {
  std::string file = "WEBVTT\n";
  for (const Cue& cue : cues)
    file += fmt::format("\n{} --> {}\n{}\n", timestamp(cue.from), timestamp(cue.until), cue.text);
  return file;
}

std::vector<Cue> read_webvtt(const std::string& file) {
  const auto read_time = [](std::istream& words) {
    std::array<std::uint16_t, 4> parts{};
    for (std::uint16_t& part : parts) (words >> part).ignore();
    return (parts[0] * 1h) + (parts[1] * 1min) + (parts[2] * 1s) + (parts[3] * 1ms);
  };
  std::vector<Cue> cues;
  std::istringstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(" --> ") == std::string::npos) continue;
    std::istringstream words(line);
    Cue& cue = cues.emplace_back(Cue{.from = read_time(words)});
    cue.until = read_time(words.ignore(4));
    std::getline(lines, cue.text);
  }
  return cues;
}

}  // namespace holdfast::inline media
