#include <boost/locale/encoding_utf.hpp>

#include "core/captions/caption_reader.h"
#include "service/caption_desk/caption_text.h"

using namespace holdfast;

namespace {

void try_as_post(std::string_view text) {
  for (const std::string& line : split_captions(text).value_or(std::vector<std::string>{})) {
    invariant(!line.empty() && line.size() <= wire::kMaxCaptionBytes, "a line fits the wire");
    invariant(boost::locale::conv::utf_to_utf<char>(line) == line, "a line is UTF-8");
    invariant(split_captions(line) == std::vector{line}, "a line is clean");
  }
}

// Each message is a byte of length and then its bytes. A length of zero lets ten seconds pass.
void try_as_messages(ByteView rest) {
  CaptionLog log(0);
  CaptionReader reader;
  Transcript transcript(0);
  for (Instant now{1000s}; !rest.empty();) {
    const ByteView message = rest.subspan(1, std::min<std::size_t>(rest[0], rest.size() - 1));
    rest = rest.subspan(1 + message.size());
    if (message.empty()) now += 10s;
    wire::dispatch<wire::Captions>(message, [&](const auto& captions) {
      log.take(now, captions);
      reader.on_captions(now, captions);
    });
    wire::dispatch<wire::CaptionRequest>(message, [&](const auto& request) {
      for (const wire::Captions& captions : log.answer(now, request)) wire::write(captions);
    });
    wire::dispatch<wire::TranscriptSummary, wire::TranscriptPage>(
        message, [&](const auto& part) { transcript.on_message(now, part); });
    wire::dispatch<wire::CaptionStrike>(message, [&](const auto& strike) {
      for (const std::uint64_t line : strike.lines) transcript.strike(now, line);
    });
    wire::dispatch<wire::TranscriptRequest>(message, [&](const auto& request) {
      for (const auto& page : transcript.answer(now, request, 8, kMaxMessageBytes)) wire::write(page);
    });
    if (const auto captions = log.announce(now)) wire::write(*captions);
    log.take_news(now);
  }
  for (std::uint32_t number = 0; number < transcript.size(); ++number) {
    const wire::CaptionLine line = transcript.line(Instant{1000h}, number);
    invariant(line.text.empty() || !transcript.is_struck(line.id), "a line that is struck out has no text");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try_as_post({reinterpret_cast<const char*>(data), size});
  try_as_messages({data, size});
  return 0;
}
