#include "media/input/ivf_writer.h"

#include "media/av1/capturer.h"

namespace holdfast::inline media {
namespace {

constexpr int kHeaderBytes = 32;

// A pipe or a device has nothing to lose, nor has what a run left that never got to its first frame.
bool may_write_to(const std::filesystem::path& path) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return true;
  std::string start(4, ' ');
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  const std::uintmax_t bytes = std::filesystem::file_size(path, ignored);
  return bytes == 0 || (bytes == kHeaderBytes && start == "DKIF");
}

std::filesystem::path first_free(const std::filesystem::path& wanted) {
  std::filesystem::path path = wanted;
  for (int part = 2; !may_write_to(path); ++part) {
    path.replace_filename(wanted.stem().string() + "-" + std::to_string(part) + wanted.extension().string());
  }
  return path;
}

}  // namespace

IvfWriter::IvfWriter(const std::filesystem::path& wanted)
    : path_(first_free(wanted)), file_(path_, std::ios::binary) {
  file_ << "DKIF";
  put(0, 2);  // the version
  put(kHeaderBytes, 2);
  file_ << "AV01";
  put(0, 4);  // the size is each key frame's to say
  put(kCapturesPerSecond, 4);
  put(1, 4);
  put(0, 8);  // the length is unknown
  file_.flush();
}

void IvfWriter::write(FrameId id, ByteView frame) {
  put(frame.size(), 4);
  put(raw(id), 8);
  file_.write(reinterpret_cast<const char*>(frame.data()), static_cast<std::streamsize>(frame.size()));
  file_.flush();
}

void IvfWriter::put(std::uint64_t number, int bytes) {
  for (; bytes > 0; --bytes, number >>= 8) file_.put(static_cast<char>(number));
}

}  // namespace holdfast::inline media
