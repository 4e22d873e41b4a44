#include "service/server/kept_text.h"

#include <fstream>
#include <sstream>

namespace holdfast::inline service {

KeptText::KeptText(EventLoop& loop, const std::filesystem::path& path)
    : writer_(loop, std::nullopt, [path, text = text_](bool /*is_asked*/) {
        std::error_code ignored;
        std::filesystem::create_directories(path.parent_path(), ignored);
        const std::string fresh = path.string() + ".new";
        std::ofstream(fresh) << text->get();
        std::filesystem::rename(fresh, path, ignored);
        return SideThread::Sequel();
      }) {
  text_->publish((std::ostringstream() << std::ifstream(path).rdbuf()).str());
}

void KeptText::keep(std::string text) {
  if (text == kept()) return;
  text_->publish(std::move(text));
  writer_.ask();
}

}  // namespace holdfast::inline service
