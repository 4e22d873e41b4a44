#pragma once

#include "media/replay/transcoder.h"

namespace holdfast::inline media {

// FFmpeg's writer of MP4, for clips with the same tracks.
class Mp4Writer {
 public:
  // `flags` are FFmpeg's `movflags`.
  Mp4Writer(const std::filesystem::path& path, const Clip& first, const std::string& flags);

  void write(const Clip& clip);
  // With the flag frag_custom: as one fragment, in a file of its own.
  void write_fragment(const Clip& clip, const std::filesystem::path& path);
  void finish();

 private:
  void open(const std::filesystem::path& path);
  void require_written(int result) const;

  std::unique_ptr<AVFormatContext, void (*)(AVFormatContext*)> muxer_{nullptr, avformat_free_context};
  std::filesystem::path path_;
  Opened file_;
};

}  // namespace holdfast::inline media
