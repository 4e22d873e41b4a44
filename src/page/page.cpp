#include "page/page.h"

#include <array>
#include <functional>
#include <string>

namespace holdfast {

namespace embedded {
std::string_view player_html();
std::string_view player_css();
std::string_view player_icon();
std::string_view player_js();
std::string_view worker_js();
std::string_view viewer_wasm();
}  // namespace embedded

namespace {

struct PageFile {
  std::string_view path;
  std::string_view content_type;
  std::string_view body;
  std::string etag = '"' + std::to_string(std::hash<std::string_view>{}(body)) + '"';
};

}  // namespace

std::optional<PageAsset> find_page_asset(std::string_view path) {
  static const std::array files{
      PageFile{"/", "text/html; charset=utf-8", embedded::player_html()},
      PageFile{"/player.css", "text/css; charset=utf-8", embedded::player_css()},
      PageFile{"/icon.svg", "image/svg+xml", embedded::player_icon()},
      PageFile{"/player.js", "text/javascript; charset=utf-8", embedded::player_js()},
      PageFile{"/worker.js", "text/javascript; charset=utf-8", embedded::worker_js()},
      PageFile{"/viewer.wasm", "application/wasm", embedded::viewer_wasm()},
  };
  for (const PageFile& file : files) {
    if (file.path == path) return PageAsset{file.content_type, file.body, file.etag};
  }
  return std::nullopt;
}

}  // namespace holdfast
