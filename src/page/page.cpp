#include "page/page.h"

#include <array>

namespace holdfast {
namespace {

struct PageFile {
  std::string_view path;
  PageAsset asset;
};

constexpr std::array kFiles{
#include "page_files.inc"
};

}  // namespace

std::optional<PageAsset> find_page_asset(std::string_view path) {
  if (path == "/") path = "/index.html";
  for (const PageFile& file : kFiles) {
    if (file.path == path) return file.asset;
  }
  return std::nullopt;
}

}  // namespace holdfast
