#include "control/copy/copy_messages.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace holdfast::inline control {
namespace {

using nlohmann::json;

constexpr std::size_t kLongestHead = std::size_t{1} << 20;

std::string with_piece(json head, const CopyPiece& piece) {
  head["file"] = piece.file;
  head["offset"] = piece.offset;
  return head.dump() + '\n' + piece.bytes;
}

void require(bool holds) {
  if (!holds) throw std::invalid_argument("this is no message about a copy of the catalogue");
}

std::uint64_t number_of(const json& value) {
  require(value.is_number_unsigned() && value.get<std::uint64_t>() <= INT64_MAX);
  return value;
}

json read_head(std::string_view text, CopyPiece& piece) {
  const std::size_t end = text.find('\n');
  require(end <= kLongestHead);
  const auto limit_depth = [](int depth, auto /*event*/, auto& /*value*/) {
    require(depth <= 4);
    return true;
  };
  json head = json::parse(text.substr(0, end), limit_depth, /*allow_exceptions=*/false);
  require(head.is_object() && head["file"].is_string());
  piece = {head["file"], number_of(head["offset"]), std::string(text.substr(end + 1))};
  require(piece.file.empty() || is_copy_name(piece.file));
  return head;
}

}  // namespace

bool is_copy_name(std::string_view name) {
  constexpr std::size_t kLongestName = 64;
  return name.size() <= kLongestName && (name.ends_with(".base") || name.ends_with(".log")) &&
         std::ranges::all_of(name, [](unsigned char c) { return isalnum(c) != 0 || c == '-' || c == '.'; });
}

std::string write_copy_call(const CopyCall& call) {
  return with_piece({{"host", format_host_id(call.host)}, {"files", call.files}, {"failed", call.has_failed}},
                    call.piece);
}

std::string write_copy_task(const CopyTask& task) {
  return with_piece({{"verb", task.verb}}, task.piece);
}

CopyCall read_copy_call(std::string_view text) {
  CopyCall call;
  json head = read_head(text, call.piece);
  require(head["host"].is_string() && head["files"].is_object() && head["failed"].is_boolean());
  const std::optional<HostId> host = parse_host_id(head["host"].get<std::string>());
  require(host.has_value());
  call.host = host.value_or(HostId{});
  call.has_failed = head["failed"];
  for (const auto& [name, size] : head["files"].items()) {
    require(is_copy_name(name));
    call.files[name] = number_of(size);
  }
  return call;
}

CopyTask read_copy_task(std::string_view text) {
  CopyTask task;
  const std::uint64_t verb = number_of(read_head(text, task.piece)["verb"]);
  require(verb <= raw(CopyTask::Verb::kRemove) && (verb == 0 || !task.piece.file.empty()));
  task.verb = static_cast<CopyTask::Verb>(verb);
  return task;
}

}  // namespace holdfast::inline control
