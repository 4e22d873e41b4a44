#include "transport/http/message.h"

#include <boost/beast/http/rfc7230.hpp>
#include <charconv>
#include <cstdint>

namespace holdfast::inline transport {
namespace {

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const std::string_view digits = text.substr(1, 2);
    std::uint8_t byte = 0;
    if (text.front() == '%' &&
        std::from_chars(digits.data(), digits.data() + digits.size(), byte, 16).ptr - digits.data() == 2) {
      decoded.push_back(static_cast<char>(byte));
      text.remove_prefix(3);
    } else {
      decoded.push_back(text.front() == '+' ? ' ' : text.front());
      text.remove_prefix(1);
    }
  }
  return decoded;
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

bool HttpRequest::accepts_gzip() const {
  boost::beast::http::ext_list codings(header("accept-encoding"));
  const auto gzip = codings.find("gzip");
  if (gzip == codings.end()) return false;
  const auto weight = gzip->second.begin();  // q=0 forbids it
  return weight == gzip->second.end() || weight->second.find_first_not_of("0.") != std::string_view::npos;
}

}  // namespace holdfast::inline transport
