#include "media/input/ffmpeg_text.h"

#include "media/input/ffmpeg.h"

extern "C" {
#include <libavutil/avstring.h>
}

namespace holdfast::inline media {
namespace {

std::string take_text(char* allocated) {
  std::string text = allocated == nullptr ? "" : allocated;
  av_free(allocated);
  return text;
}

std::optional<std::vector<GraphFilter::Option>> options_of(const std::string& text) {
  std::vector<GraphFilter::Option> options;
  for (const char* rest = text.c_str(); *rest != '\0'; rest += *rest == ':' ? 1 : 0) {
    char* name = nullptr;
    char* value = nullptr;
    if (av_opt_get_key_value(&rest, "=", ":", AV_OPT_FLAG_IMPLICIT_KEY, &name, &value) < 0)
      return std::nullopt;
    options.push_back({take_text(name), take_text(value)});
  }
  return options;
}

}  // namespace

std::string take_word(const char*& rest, const char* ends) {
  return take_text(av_get_token(&rest, ends));
}

// A graph is filters, NAME[@ID][=OPTIONS], among [LABELS], commas and semicolons.
std::vector<GraphFilter> filters_of(const std::string& graph) {
  std::vector<GraphFilter> filters;
  for (const char* rest = graph.c_str(); *rest != '\0'; rest += *rest == '\0' ? 0 : 1) {
    const bool is_label = *rest == '[';
    const std::string word = take_word(rest, is_label ? "]" : "=,;[");
    if (is_label) continue;
    std::string options;
    if (*rest == '=') {
      ++rest;
      options = take_word(rest, "[],;");
    }
    filters.push_back({word.substr(0, word.find('@')), options_of(options)});
    if (*rest == '[') --rest;  // the next turn reads the label
  }
  return filters;
}

}  // namespace holdfast::inline media
