#include "service/server/call_file.h"

#include <fstream>

#include "transport/net/addresses.h"

namespace holdfast::inline service {

CallFile::CallFile(EventLoop& loop, const std::filesystem::path& path)
    : writer_(loop, std::nullopt, [path, calls = calls_](bool /*is_asked*/) {
        std::error_code ignored;
        std::filesystem::create_directories(path.parent_path(), ignored);
        std::ofstream file(path);
        for (const auto& [caller, socket_id] : calls->get())
          file << format_address(caller) << ' ' << socket_id << '\n';
        return SideThread::Sequel();
      }) {
  ServedCalls calls;
  std::ifstream file(path);
  std::string caller;
  for (std::uint32_t socket_id = 0; file >> caller >> socket_id;) {
    if (const auto address = parse_address(caller)) calls[*address] = socket_id;
  }
  calls_->publish(std::move(calls));
}

void CallFile::keep(ServedCalls calls) {
  if (calls == kept()) return;
  calls_->publish(std::move(calls));
  writer_.ask();
}

}  // namespace holdfast::inline service
