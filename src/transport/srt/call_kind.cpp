#include "transport/srt/call_kind.h"

#include "transport/net/addresses.h"

namespace holdfast::inline transport {

std::optional<CallKind> read_backup_mark(std::string_view mark) {
  if (mark == kBackupMark) return CallKind{.is_backup = true};
  const std::string prefix = std::string(kBackupMark) + "-of-";
  if (!mark.starts_with(prefix)) return std::nullopt;
  const auto first = parse_address(format_host_port({std::string(mark.substr(prefix.size())), 0}));
  return first ? std::optional(CallKind{.is_backup = true, .backs = *first}) : std::nullopt;
}

}  // namespace holdfast::inline transport
