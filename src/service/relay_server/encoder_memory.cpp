#include "service/relay_server/encoder_memory.h"

#include <fstream>

#include "control/plan/durable_file.h"
#include "service/server/log.h"
#include "service/server/snapshot.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {

struct EncoderMemory::File {
  void store() const try {
    const std::string lines = text.get();
    replace_file(path, {reinterpret_cast<const std::uint8_t*>(lines.data()), lines.size()});
  } catch (const std::runtime_error& error) {
    log_event(LogLevel::kWarn, "encoders not kept", {{"cause", error.what()}});
  }

  std::filesystem::path path;
  Snapshot<std::string> text;
};

EncoderMemory::EncoderMemory(EventLoop& loop, const std::filesystem::path& file,
                             std::vector<std::string> names)
    : names_(std::move(names)), file_(std::make_shared<File>()) {
  file_->path = file;
  if (file.empty()) return;
  writer_.emplace(loop, std::nullopt, [file = file_](bool /*is_asked*/) {
    file->store();
    return SideThread::Sequel();
  });
}

std::vector<Address> EncoderMemory::recall(std::vector<Address> named) const {
  std::ifstream lines(file_->path);
  std::string name;
  std::string host;
  for (std::size_t slot = 0; slot < named.size() && lines >> name >> host; ++slot) {
    const auto kept = parse_address(host);
    if (name == names_.at(slot) && kept && kept->port != 0 && named[slot] != Address{}) named[slot] = *kept;
  }
  return named;
}

void EncoderMemory::keep(const std::vector<Address>& hosts) {
  if (!writer_) return;
  std::string lines;
  for (std::size_t slot = 0; slot < hosts.size(); ++slot)
    lines += names_.at(slot) + ' ' + format_address(hosts[slot]) + '\n';
  if (lines == file_->text.get()) return;
  file_->text.publish(lines);
  writer_->ask();
}

}  // namespace holdfast::inline service
