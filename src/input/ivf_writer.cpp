#include "input/ivf_writer.h"

#include "av1/capturer.h"

namespace holdfast {

IvfWriter::IvfWriter(const std::filesystem::path& path) : file_(path, std::ios::binary) {
  constexpr int kHeaderBytes = 32;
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

}  // namespace holdfast
