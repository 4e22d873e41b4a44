#include "service/server/kept_text.h"

#include <fstream>
#include <sstream>

#include "control/plan/durable_file.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

void store_durably(const std::filesystem::path& path, const std::string& text) try {
  replace_file(path, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarn, "file not kept", {{"cause", error.what()}});
}

}  // namespace

KeptText::KeptText(EventLoop& loop, const std::filesystem::path& path, Outlasts outlasts)
    : writer_(loop, std::nullopt, [path, outlasts, text = text_](bool /*is_asked*/) {
        if (outlasts == Outlasts::kPowerCut) {
          store_durably(path, text->get());
          return SideThread::Sequel();
        }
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
