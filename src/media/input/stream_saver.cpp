#include "media/input/stream_saver.h"

#include <cerrno>
#include <system_error>
#include <utility>

#include "media/av1/obu.h"

namespace holdfast::inline media {

StreamSaver::StreamSaver(const std::filesystem::path& wanted, Notice notice)
    : notice_(std::move(notice)), file_(wanted) {
  if (!file_->good()) throw std::system_error(errno, std::generic_category(), file_->path().string());
  if (file_->path() != wanted)
    notice_(wanted.string() + " exists and is kept, so the stream is saved to " + file_->path().string());
}

void StreamSaver::save(FrameId id, ByteView frame) {
  if (!file_) return;
  newest_ = id;
  file_->write(id, frame);
  if (file_->good()) return;
  notice_("the stream is no longer being saved: " + std::generic_category().message(errno));
  file_.reset();
}

void StreamSaver::save_followed(FrameId id, ByteView payload) {
  if (id <= newest_) return;  // a leader follows its own spine too
  for (const ByteView unit : temporal_units(payload)) save(id, unit);
}

}  // namespace holdfast::inline media
