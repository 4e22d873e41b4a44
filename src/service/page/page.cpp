#include "service/page/page.h"

#include <array>
#include <functional>
#include <string>

namespace holdfast::inline service {

namespace embedded {
std::string_view page_folder();
std::string_view player_html(), player_html_gz();
std::string_view player_css(), player_css_gz();
std::string_view licenses_txt(), licenses_txt_gz();
std::string_view player_icon(), player_icon_gz();
std::string_view player_js(), player_js_gz();
std::string_view worker_js(), worker_js_gz();
std::string_view viewer_wasm(), viewer_wasm_gz();
std::string_view decoder_js(), decoder_js_gz();
std::string_view dav1d_wasm(), dav1d_wasm_gz();
std::string_view opus_wasm(), opus_wasm_gz();
std::string_view hls_js(), hls_js_gz();
std::string_view presenter_html(), presenter_html_gz();
std::string_view presenter_css(), presenter_css_gz();
std::string_view presenter_js(), presenter_js_gz();
std::string_view sender_js(), sender_js_gz();
std::string_view instructor_html(), instructor_html_gz();
std::string_view instructor_css(), instructor_css_gz();
std::string_view instructor_js(), instructor_js_gz();
}  // namespace embedded

namespace {

struct Encoding {
  std::string_view body;
  std::string etag = '"' + std::to_string(std::hash<std::string_view>{}(body)) + '"';
};

struct PageFile {
  std::string_view path;
  std::string_view content_type;
  Encoding plain;
  Encoding gzipped;
};

}  // namespace

bool is_of_other_release(std::string_view path) {
  return path.starts_with("/v/") && !path.starts_with(embedded::page_folder());
}

std::optional<PageAsset> find_page_asset(std::string_view path, bool gzip) {
  static const std::array files{
      PageFile{"/", "text/html; charset=utf-8", {embedded::player_html()}, {embedded::player_html_gz()}},
      PageFile{
          "/player.css", "text/css; charset=utf-8", {embedded::player_css()}, {embedded::player_css_gz()}},
      PageFile{"/licenses.txt",
               "text/plain; charset=utf-8",
               {embedded::licenses_txt()},
               {embedded::licenses_txt_gz()}},
      PageFile{"/icon.svg", "image/svg+xml", {embedded::player_icon()}, {embedded::player_icon_gz()}},
      PageFile{"/player.js",
               "text/javascript; charset=utf-8",
               {embedded::player_js()},
               {embedded::player_js_gz()}},
      PageFile{"/worker.js",
               "text/javascript; charset=utf-8",
               {embedded::worker_js()},
               {embedded::worker_js_gz()}},
      PageFile{"/viewer.wasm", "application/wasm", {embedded::viewer_wasm()}, {embedded::viewer_wasm_gz()}},
      PageFile{"/decoder.js",
               "text/javascript; charset=utf-8",
               {embedded::decoder_js()},
               {embedded::decoder_js_gz()}},
      PageFile{"/dav1d.wasm", "application/wasm", {embedded::dav1d_wasm()}, {embedded::dav1d_wasm_gz()}},
      PageFile{"/hls.js", "text/javascript; charset=utf-8", {embedded::hls_js()}, {embedded::hls_js_gz()}},
      PageFile{"/opus.wasm", "application/wasm", {embedded::opus_wasm()}, {embedded::opus_wasm_gz()}},
      PageFile{"/present",
               "text/html; charset=utf-8",
               {embedded::presenter_html()},
               {embedded::presenter_html_gz()}},
      PageFile{"/presenter.css",
               "text/css; charset=utf-8",
               {embedded::presenter_css()},
               {embedded::presenter_css_gz()}},
      PageFile{"/presenter.js",
               "text/javascript; charset=utf-8",
               {embedded::presenter_js()},
               {embedded::presenter_js_gz()}},
      PageFile{"/sender.js",
               "text/javascript; charset=utf-8",
               {embedded::sender_js()},
               {embedded::sender_js_gz()}},
      PageFile{"/teach",
               "text/html; charset=utf-8",
               {embedded::instructor_html()},
               {embedded::instructor_html_gz()}},
      PageFile{"/instructor.css",
               "text/css; charset=utf-8",
               {embedded::instructor_css()},
               {embedded::instructor_css_gz()}},
      PageFile{"/instructor.js",
               "text/javascript; charset=utf-8",
               {embedded::instructor_js()},
               {embedded::instructor_js_gz()}},
  };
  const bool is_immutable = path.starts_with(embedded::page_folder()) && !path.ends_with('/');
  if (is_immutable) path.remove_prefix(embedded::page_folder().size());
  for (const PageFile& file : files) {
    const Encoding& chosen = gzip ? file.gzipped : file.plain;
    // A decoder that the build could not fetch is empty.
    if (file.path == path && !file.plain.body.empty())
      return PageAsset{file.content_type, chosen.body, chosen.etag, is_immutable};
  }
  return std::nullopt;
}

}  // namespace holdfast::inline service
