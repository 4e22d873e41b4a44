#include "service/recorder/ledger.h"

#include <fcntl.h>

#include <fstream>
#include <sstream>

#include "control/plan/durable_file.h"
#include "core/wire/lecture_id.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline service {
namespace {

// The break comes first, so that a torn line does not spoil the next.
std::string line_of(LectureId lecture, const Ledger::Mark& mark) {
  return '\n' + format_lecture_id(lecture) + ' ' + std::to_string(mark.life) +
         (mark.is_deleted ? " deleted " : " kept ") + mark.stream;
}

}  // namespace

std::optional<Ledger::Marks> Ledger::read() const {
  if (!std::filesystem::exists(file_)) return std::nullopt;
  Marks marks;
  std::ifstream lines(file_);
  for (std::string line; std::getline(lines, line);) {
    std::string id;
    std::uint64_t life = 0;
    std::string state;
    std::string stream;
    std::getline(std::istringstream(line) >> id >> life >> state >> std::ws, stream);
    const LectureId lecture{parse_hex_id(id).value_or(0)};
    if (!are_of_one_stream(lecture, first_lecture_of(stream))) stream.clear();
    if (state == "kept" || state == "deleted") marks[lecture] = {life, state == "deleted", stream};
  }
  return marks;
}

void Ledger::replace(const Marks& marks) const {
  std::string text;
  for (const auto& [lecture, mark] : marks) text += line_of(lecture, mark);
  replace_file(file_, Bytes(text.begin(), text.end()));
}

void Ledger::add(LectureId lecture, const Mark& mark) const {
  const Descriptor file(
      check_system(::open(file_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640), file_));
  const std::string line = line_of(lecture, mark);
  errno = ENOSPC;  // a short write sets none
  check_system(::write(file.get(), line.data(), line.size()) == std::ssize(line) ? 0 : -1, file_);
  check_system(::fdatasync(file.get()), file_);
}

}  // namespace holdfast::inline service
