// What users type or send about a recording: a Range, and the times of a cut.
#include <sys/mman.h>
#include <unistd.h>

#include <stdexcept>

#include "core/base/invariant.h"
#include "service/recording_note/recording_note.h"
#include "service/recording_orders/give_order.h"
#include "transport/http/file_response.h"

using namespace holdfast;

namespace {

constexpr std::string_view kContent = "0123456789abcdefghijklmnopqrstuvwxyz";

std::string make_file() {
  const int file = memfd_create("segment", 0);
  invariant(write(file, kContent.data(), kContent.size()) == std::ssize(kContent), "the file is written");
  return "/proc/self/fd/" + std::to_string(file);
}

void try_as_range(const std::string& text) {
  static const std::string path = make_file();
  HttpResponse response = FileResponder().respond(path, "video/mp4", {.headers = {{"range", text}}},
                                                  [] { invariant(false, "no range reads past the end"); });
  const std::string_view body = response.rest_size > 0 ? response.read_rest() : "";
  invariant(body.size() >= response.rest_size, "it has all that it announces");
  const std::string_view sent = body.substr(0, response.rest_size);
  const std::string& told = response.headers["Content-Range"];
  if (response.status == 206) {
    const std::size_t from = kContent.find(sent);
    invariant(told == "bytes " + std::to_string(from) + '-' + std::to_string(from + sent.size() - 1) + "/36",
              "it says which part it sends");
  } else {
    invariant(response.status == 416 ? sent.empty() && told == "bytes */36" : sent == kContent,
              "any other range gets nothing or the whole");
  }
}

void try_as_time(const std::string& text) try {
  const Duration time = parse_played_time(text);
  invariant(time >= 0s && time < 1000h, "a time is within a lecture");
  invariant(text.find_first_not_of("0123456789:.") == std::string::npos, "all of the text is read");
} catch (const std::invalid_argument&) {
  return;
}

void try_as_cut(const std::string& text) try {
  const Cut cut = parse_cut(text);
  invariant(cut.from <= cut.until && parse_cut(format_cut(cut)) == cut, "a cut is read as it was written");
} catch (const std::invalid_argument&) {
  return;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  try_as_range(text);
  try_as_time(text);
  try_as_cut(text);
  return 0;
}
