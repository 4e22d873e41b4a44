#include <stdexcept>

#include "control/copy/copy_records.h"
#include "core/base/invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  const std::string text(reinterpret_cast<const char*>(data), size);
  const Seal seal = copy_seal("key");
  invariant(open_rows({&seal, 1}, {"a.log", 0, text}).rows.empty(), "nothing opens that was not sealed");
  const std::vector<CopiedRow> rows{{"table", text}};
  invariant(open_rows({&seal, 1}, seal_rows(seal, "a.log", 9, rows)).rows == rows, "any text comes back");
  try {
    if (size % 2 == 0) {
      const CopyCall call = read_copy_call(text);
      invariant(read_copy_call(write_copy_call(call)) == call, "a call is read as it was written");
    } else {
      const CopyTask task = read_copy_task(text);
      invariant(task.piece.file.find('/') == std::string::npos, "a task leads out of no folder");
    }
  } catch (const std::invalid_argument&) {
    return 0;
  }
  return 0;
}
