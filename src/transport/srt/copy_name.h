#pragma once

#include <fmt/format.h>

#include <optional>
#include <random>
#include <string>
#include <string_view>

#include "core/wire/lecture_id.h"
#include "transport/net/addresses.h"
#include "transport/srt/call_kind.h"

// A relay's call to an encoder has a name, in SRT's stream id. It gives the call's kind and the presenter's
// address, and it lets the encoder refuse a call that it has turned away when that is dialled again.
namespace holdfast::inline transport {

inline constexpr std::string_view kCopyPrefix = "holdfast-copy/";
inline constexpr std::string_view kRoomMark = "/room/";

// For the copy of a room's call. An encoder of release 0.7.0 refuses it, since that would show it too soon.
inline std::string passphrase_of_a_room(const std::string& lectures_own) {
  return lectures_own + "room";
}

// No two processes that run at once have one `copier`, unless it is empty.
inline std::string draw_copy_name(const Address& presenter, std::string_view copier = "",
                                  const CallKind& kind = {}) {
  static const unsigned life = std::random_device()();
  const std::string mark = kind.is_page()   ? fmt::format("{:016x}{:016x}/", kind.page_run, kind.claim)
                           : kind.is_backup ? std::string(kBackupMark) + '/'
                                            : "";
  return fmt::format("{}{}@{:08x}.{:08x}{}{}{}", kCopyPrefix, copier, life, std::random_device()(),
                     kind.is_room ? kRoomMark : "/", mark, format_address(kind.backs.value_or(presenter)));
}

// Each dial adds "+WALL+AGE+AGE_OF_CALL+LATENCY" to the name's second part. The last field's upper half,
// which release 0.7.0 passes over, is one more than the backlog, or zero.
inline constexpr std::size_t kStartFieldSize = 17;
inline constexpr std::size_t kStartSize = 4 * kStartFieldSize;

inline std::string with_start(std::string name, const CallStart& start) {
  const std::uint64_t backlog = start.backlog ? 1 + (std::min<Duration>(*start.backlog, 24h) / 1ms) : 0;
  return name.insert(name.find('/', kCopyPrefix.size()),
                     fmt::format("+{:016x}+{:016x}+{:016x}+{:016x}", start.wall_us, start.age / 1ms,
                                 start.age_of_call / 1ms, (backlog << 32) + (start.latency / 1ms)));
}

inline std::string without_start(std::string_view stream_id) {
  return std::string(stream_id).erase(std::min(stream_id.find('+'), stream_id.size()), kStartSize);
}

inline CallStart start_of_copy(std::string_view stream_id) {
  const std::string_view start = stream_id.substr(std::min(stream_id.find('+'), stream_id.size()));
  if (start.size() < kStartSize) return {};
  const auto field = [&](std::size_t index) {
    return parse_hex_id(start.substr((index * kStartFieldSize) + 1, kStartFieldSize - 1)).value_or(0);
  };
  const auto span = [&](std::size_t index) { return static_cast<std::uint32_t>(field(index)) * 1ms; };
  CallStart read{field(0), span(1), span(2), span(3)};
  if (const auto backlog = static_cast<std::uint32_t>(field(3) >> 32)) read.backlog = (backlog - 1) * 1ms;
  return read;
}

inline CallKind kind_of_call(std::string_view stream_id) {
  if (!stream_id.starts_with(kCopyPrefix)) {
    const std::size_t mark = std::min(stream_id.rfind(kBackupMark), stream_id.size());
    return read_backup_mark(stream_id.substr(mark)).value_or(CallKind{});
  }
  std::string_view mark = stream_id.substr(0, stream_id.rfind('/'));
  mark.remove_prefix(mark.rfind('/') + 1);
  return {parse_hex_id(mark.substr(0, mark.size() / 2)).value_or(0),
          parse_hex_id(mark.substr(mark.size() / 2)).value_or(0), mark == kBackupMark, std::nullopt,
          stream_id.find(kRoomMark) != std::string_view::npos};
}

// Whether the two calls come from different lives of one copier, so that the earlier one is dead.
inline bool has_copier_restarted(std::string_view earlier, std::string_view later) {
  const auto agree_up_to = [&](char end) {
    return earlier.substr(0, earlier.find(end)) == later.substr(0, later.find(end));
  };
  return earlier.find('@') != kCopyPrefix.size() && agree_up_to('@') && !agree_up_to('.');
}

// Nothing if a presenter has called directly.
inline std::optional<Address> presenter_of_copy(std::string_view stream_id) {
  if (!stream_id.starts_with(kCopyPrefix)) return std::nullopt;
  const auto presenter = parse_address(stream_id.substr(stream_id.rfind('/') + 1));
  return presenter ? std::optional(*presenter) : std::nullopt;
}

}  // namespace holdfast::inline transport
