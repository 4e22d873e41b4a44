#include <stdexcept>

#include "core/base/invariant.h"
#include "service/recording_note/recording_note.h"

using namespace holdfast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::vector<RecordingNote> notes;
  try {
    notes = read_notes({reinterpret_cast<const char*>(data), size});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  invariant(read_notes(write_notes(notes)) == notes, "notes are read as they were written");
  return 0;
}
