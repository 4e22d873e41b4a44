#pragma once

#include <optional>
#include <string_view>

namespace holdfast::inline service {

struct PageAsset {
  std::string_view content_type;
  std::string_view body;
  std::string_view etag;  // with its quotes
  bool is_immutable = false;
};

// The page may be framed by any site, and reaches other relays and the recorders.
inline constexpr std::string_view kPagePolicy =
    "default-src 'none'; script-src 'self' blob: 'wasm-unsafe-eval'; style-src 'self'; "
    "img-src 'self' https: http:; media-src blob: https: http:; "
    "worker-src 'self' blob:; connect-src https: http: wss: ws:; base-uri 'none'; form-action 'none'";

// One file of the player, built into the program. `path` has no query; "/" is the page itself.
// That asks for its files under /v/HASH/, so it never gets those of another release.
std::optional<PageAsset> find_page_asset(std::string_view path, bool gzip);
bool is_of_other_release(std::string_view path);

}  // namespace holdfast::inline service
