#include "transport/http/message.h"

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/url/pct_string_view.hpp>

namespace holdfast::inline transport {
namespace {

// A value with a broken escape stays as it is, so that a damaged ticket is called damaged, and not missing.
std::string percent_decoded(std::string_view text) {
  const auto escaped = boost::urls::make_pct_string_view(text);
  return escaped ? escaped->decode({/*space_as_plus=*/true}) : std::string(text);
}

}  // namespace

std::string_view HttpRequest::path() const {
  return std::string_view(target).substr(0, target.find('?'));
}

std::string HttpRequest::query(std::string_view name) const {
  std::string_view rest = std::string_view(target).substr(path().size());
  while (!rest.empty()) {
    rest.remove_prefix(1);
    const std::string_view pair = rest.substr(0, rest.find('&'));
    if (pair.starts_with(name) && pair.substr(name.size()).starts_with('=')) {
      return percent_decoded(pair.substr(name.size() + 1));
    }
    rest.remove_prefix(pair.size());
  }
  return {};
}

std::string_view HttpRequest::header(std::string_view name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

std::string_view HttpRequest::credential(std::string_view scheme) const {
  const std::string_view value = header("authorization");
  const std::size_t gap = value.find(' ');
  const std::size_t start = value.find_first_not_of(' ', gap);
  const bool has_scheme =
      start != std::string_view::npos && boost::beast::iequals(value.substr(0, gap), scheme);
  return has_scheme ? value.substr(start) : std::string_view();
}

// A tag may hold commas, and a proxy that compresses puts W/ before it. Only its quotes count.
bool HttpRequest::already_has(std::string_view etag) const {
  const std::string_view tags = header("if-none-match");
  for (std::size_t open = tags.find('"'); open != std::string_view::npos;) {
    const std::size_t close = tags.find('"', open + 1);
    if (close == std::string_view::npos) return false;
    if (tags.substr(open, close + 1 - open) == etag) return true;
    open = tags.find('"', close + 1);
  }
  return tags == "*";
}

bool HttpRequest::accepts_gzip() const {
  boost::beast::http::ext_list codings(header("accept-encoding"));
  const auto gzip = codings.find("gzip");
  if (gzip == codings.end()) return false;
  const auto weight = gzip->second.begin();  // q=0 forbids it
  return weight == gzip->second.end() || weight->second.find_first_not_of("0.") != std::string_view::npos;
}

}  // namespace holdfast::inline transport
