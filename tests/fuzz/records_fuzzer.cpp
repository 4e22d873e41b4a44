#include <sstream>
#include <stdexcept>

#include "lab/check/check.h"
#include "service/records/dump.h"
#include "service/records/note_json.h"

using namespace holdfast;

// The input is cut at each byte 0xfd. A part that starts with a brace is a note, and any other a log.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  Records records;
  for (ByteView rest(data, size); !rest.empty();) {
    const ByteView line(rest.begin(), std::ranges::find(rest, 0xfd));
    rest = rest.subspan(std::min(rest.size(), line.size() + 1));
    if (!line.empty() && line.front() == '{') {
      records.notes.push_back(note_from_json(std::string(line.begin(), line.end())));
    } else if (records.logs.size() < 6) {
      const auto index = static_cast<std::uint32_t>(records.logs.size() / 3);
      const LogOwner owner{static_cast<NodeRole>(records.logs.size() % 3), RelayId{index}, index};
      records.logs.push_back({.owner = owner, .blocks = {line}});
    }
  }
  std::ostringstream out;
  dump_records(records, {}, out);
  print_report(check_records(records, {.threads = 1}), out, true);
  return 0;
} catch (const std::exception&) {
  return 0;
}
