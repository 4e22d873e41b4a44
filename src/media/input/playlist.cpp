#include "media/input/playlist.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <map>
#include <sstream>
#include <tuple>
#include <utility>

namespace holdfast::inline media {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
// Sums and products of such numbers cannot overflow.
constexpr std::int64_t kLargestNumber = std::int64_t{1} << 60;
constexpr std::int64_t kLargestSide = 1 << 16;
constexpr std::int64_t kLongestTargetSeconds = 3600;

using Attributes = std::map<std::string, std::string>;

std::int64_t number_of(std::string_view text, std::int64_t largest = kLargestNumber) {
  std::int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return std::clamp<std::int64_t>(number, 0, largest);
}

std::string_view after(std::string_view text, char mark) {
  const std::size_t at = text.find(mark);
  return at == std::string_view::npos ? "" : text.substr(at + 1);
}

Attributes attributes_of(std::string_view text) {
  Attributes attributes;
  for (; !text.empty(); text = after(text, ',')) {
    text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
    const std::string name(text.substr(0, text.find('=')));
    text = after(text, '=');
    const bool is_quoted = text.starts_with('"');
    text.remove_prefix(is_quoted ? 1 : 0);
    const std::string_view value = text.substr(0, text.find(is_quoted ? '"' : ','));
    attributes[name] = value;
    text.remove_prefix(value.size());
  }
  return attributes;
}

std::string resolve(const std::string& base, const std::string& reference) {
  const std::size_t query = std::min(reference.find('?'), reference.size());
  if (reference.starts_with("data:") || reference.find("://") < query) return reference;
  const std::size_t scheme_end = base.find(':') + 1;
  if (reference.starts_with("//")) return base.substr(0, scheme_end) + reference;
  const bool is_file = base.starts_with("file:");
  const std::string plain = is_file ? base : base.substr(0, base.find_first_of("?#"));
  const std::size_t root = is_file ? scheme_end : std::min(plain.find('/', scheme_end + 2), plain.size());
  const std::filesystem::path folder =
      root == plain.size() ? "/" : std::filesystem::path(plain.substr(root)).parent_path();
  return plain.substr(0, root) + (folder / reference.substr(0, query)).lexically_normal().string() +
         reference.substr(query);
}

// With no offset, a range follows the one before.
void set_range(Playlist::Part& part, std::string_view range, std::int64_t follows) {
  if (range.empty()) return;
  part.bytes = number_of(range);
  part.offset = after(range, '@').empty() ? std::min(follows, kLargestNumber) : number_of(after(range, '@'));
}

class Parser {
 public:
  explicit Parser(const std::string& url) : url_(url) {}

  // False if nobody can play what follows.
  bool on_tag(std::string_view tag, std::string_view value) {
    if (tag == "#EXT-X-TARGETDURATION") list_.target = 1s * number_of(value, kLongestTargetSeconds);
    if (tag == "#EXT-X-MEDIA-SEQUENCE" && list_.segments.empty()) number_ = number_of(value);
    if (tag == "#EXT-X-ENDLIST" || (tag == "#EXT-X-PLAYLIST-TYPE" && value == "VOD")) list_.is_closed = true;
    if (tag == "#EXT-X-DISCONTINUITY") follows_joint_ = true;
    if (tag == "#EXT-X-GAP") is_gap_ = true;
    if (tag == "#EXT-X-BYTERANGE") range_ = value;
    if (tag == "#EXT-X-STREAM-INF") variant_ = attributes_of(value);
    if (tag == "#EXT-X-MEDIA") on_rendition(attributes_of(value));
    if (tag == "#EXT-X-MAP") {
      Attributes map = attributes_of(value);
      header_ = part_at(map["URI"]);
      set_range(header_, map["BYTERANGE"], 0);
    }
    if (tag == "#EXT-X-KEY") key_ = attributes_of(value);
    return tag != "#EXT-X-KEY" || key_["METHOD"] == "NONE" || key_["METHOD"] == "AES-128";
  }

  void on_url(const std::string& reference) {
    if (variant_) return on_variant(*std::exchange(variant_, std::nullopt), reference);
    Playlist::Part media = part_at(reference);
    set_range(media, std::exchange(range_, {}), range_end_);
    range_end_ = media.offset + media.bytes.value_or(0);
    list_.segments.push_back({number_++, std::move(media), header_, std::exchange(follows_joint_, false),
                              std::exchange(is_gap_, false)});
  }

  Playlist finish() {
    list_.sound_url = sound_urls_[sound_group_];
    return std::move(list_);
  }

 private:
  Playlist::Part part_at(const std::string& reference) {
    Playlist::Part part{.url = resolve(url_, reference)};
    if (key_["METHOD"] != "AES-128") return part;
    part.key_url = resolve(url_, key_["URI"]);
    const std::string& stated = key_["IV"];
    part.iv = stated.size() > 2 ? fmt::format("{:0>32}", stated.substr(2)) : fmt::format("{:032x}", number_);
    return part;
  }

  // A rendition with no URL is in the variant's own segments.
  void on_rendition(Attributes rendition) {
    const std::string& group = rendition["GROUP-ID"];
    if (rendition["TYPE"] != "AUDIO" || (sound_urls_.contains(group) && rendition["DEFAULT"] != "YES"))
      return;
    sound_urls_[group] = rendition["URI"].empty() ? "" : resolve(url_, rendition["URI"]);
  }

  void on_variant(Attributes variant, const std::string& reference) {
    const std::string& size = variant["RESOLUTION"];
    const std::pair rank(number_of(size, kLargestSide) * number_of(after(size, 'x'), kLargestSide),
                         number_of(variant["BANDWIDTH"]));
    if (rank <= best_) return;
    best_ = rank;
    list_.variant_url = resolve(url_, reference);
    sound_group_ = variant["AUDIO"];
  }

  const std::string& url_;
  Playlist list_;
  // For the next segment.
  std::int64_t number_ = 0;
  bool follows_joint_ = false;
  bool is_gap_ = false;
  std::string range_;
  std::int64_t range_end_ = 0;
  Playlist::Part header_;
  Attributes key_;
  // Of a master playlist.
  std::optional<Attributes> variant_;
  std::pair<std::int64_t, std::int64_t> best_{-1, -1};
  std::string sound_group_;
  std::map<std::string, std::string> sound_urls_;  // by group
};

}  // namespace

bool Playlist::Part::is_same_as(const Part& other) const {
  const auto name_of = [](std::string_view text) {
    text = text.substr(0, text.find('?'));
    return text.substr(text.rfind('/') + 1);
  };
  return name_of(url) == name_of(other.url) && offset == other.offset;
}

bool is_playlist_text(std::string_view text) {
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0).starts_with("#EXTM3U");
}

tl::expected<Playlist, std::string> parse_playlist(std::string_view text, const std::string& url) {
  if (!is_playlist_text(text)) return tl::unexpected<std::string>("it is no playlist");
  Parser parser(url);
  std::istringstream lines{std::string(after(text, '\n'))};
  for (std::string line; std::getline(lines >> std::ws, line);) {
    line.erase(line.find_last_not_of(" \t\r") + 1);
    if (!line.starts_with('#')) {
      parser.on_url(line);
    } else if (!parser.on_tag(std::string_view(line).substr(0, line.find(':')), after(line, ':'))) {
      return tl::unexpected<std::string>("it is encrypted, and not by AES-128");
    }
  }
  if (text.find("#EXT-X-") == std::string_view::npos)
    return tl::unexpected<std::string>("it is a list of files, and no HLS playlist");
  return parser.finish();
}

}  // namespace holdfast::inline media
