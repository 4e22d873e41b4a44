#include "service/recorder/file_transfer.h"

#include <sstream>

#include "core/wire/lecture_id.h"
#include "media/archive/entry.h"
#include "media/replay/publish.h"
#include "service/access/secrets.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;
using Sizes = std::map<std::string, std::uint64_t>;

constexpr std::size_t kAnswerBytes = std::size_t{8} << 20;

// Such a file only grows. Any other is a copy's list, which is replaced.
bool is_media(const fs::path& name) {
  const fs::path type = name.extension();
  return type == kArchiveExtension || type == ".m4s" || type == ".mp4" || type == ".jpg";
}

Sizes sizes_in(const fs::path& folder) {
  Sizes sizes;
  for (const fs::directory_entry& each : fs::directory_iterator(folder)) {
    std::error_code gone;
    const std::uint64_t size = each.file_size(gone);
    if (!gone && each.path().extension() != ".draft") sizes[each.path().filename()] = size;
  }
  return sizes;
}

}  // namespace

TwinPort::TwinPort(const std::string& address, const ServerSettings& settings)
    : port_(address, settings.admin_token), proof_(archive_proof(settings.fleet_secret)) {}

std::string TwinPort::call(HttpClient& client, const std::string& path, std::string body,
                           Duration timeout) const {
  Call call = port_.call(path, proof_, std::move(body));
  call.timeout = timeout;
  auto reply = client.fetch(call);
  if (!reply || reply->status != 200) throw std::runtime_error(reply ? first_line_of(*reply) : reply.error());
  return std::move(reply->body);
}

// An answer is pieces, each of which follows a line with its size and its file's name.
void TwinPort::fetch_files(HttpClient& client, LectureId lecture, std::uint32_t copy,
                           const fs::path& folder) const {
  const std::string path =
      "/archives/files?lecture=" + format_lecture_id(lecture) + "&copy=" + std::to_string(copy);
  for (Sizes held = sizes_in(folder);;) {
    std::string request;
    for (const auto& [name, size] : held) request += name + ' ' + std::to_string(size) + '\n';
    const std::string answer = call(client, path, std::move(request));
    for (std::string_view rest = answer; !rest.empty();) {
      const std::string_view line = rest.substr(0, rest.find('\n'));
      const fs::path name = fs::path(line.substr(line.find(' ') + 1)).filename();
      const std::string_view piece = rest.substr(std::min(line.size() + 1, rest.size()),
                                                 std::strtoull(std::string(line).c_str(), nullptr, 10));
      rest = {piece.end(), rest.end()};
      held[name] = (is_media(name) ? held[name] : 0) + piece.size();
      if (!is_media(name)) {
        publish_file(folder / name, piece);
      } else if (!(std::ofstream(folder / name, std::ios::app) << piece << std::flush)) {
        throw std::system_error(errno, std::generic_category(), "cannot write " + (folder / name).string());
      }
    }
    if (answer.size() < kAnswerBytes) return;
  }
}

std::string give_files(const fs::path& folder, bool is_copy, const std::string& request) {
  Sizes held;
  std::istringstream lines(request);
  for (std::string name; lines >> name;) lines >> held[name];
  const auto line_of = [](const std::string& name, std::size_t size) {
    return std::to_string(size) + ' ' + name + '\n';
  };
  // They are read first and sent last, so that they name no file that the other lacks.
  std::string lists;
  for (const auto& [name, size] : is_copy ? sizes_in(folder) : Sizes{}) {
    if (is_media(name) || held[name] == size) continue;
    const std::string list = content_of(folder / name);
    lists += line_of(name, list.size()) + list;
  }
  std::string answer;
  for (const auto& [name, size] : sizes_in(folder)) {
    if (!is_media(name) || held[name] >= size) continue;
    if (answer.empty()) answer.reserve(kAnswerBytes + lists.size() + name.size() + 16);
    const std::size_t count = std::min(size - held[name], kAnswerBytes - answer.size());
    answer += line_of(name, count);
    answer.resize(answer.size() + count);
    std::ifstream file(folder / name);
    if (!file.seekg(static_cast<std::streamoff>(held[name]))
             .read(&answer[answer.size() - count], static_cast<std::streamsize>(count)))
      throw std::runtime_error("cannot read " + (folder / name).string());
    if (answer.size() >= kAnswerBytes) return answer;
  }
  return std::move(answer) + lists;
}

}  // namespace holdfast::inline service
