#pragma once

#include "core/base/recording_marks.h"
#include "media/input/demuxer.h"

namespace holdfast::inline media {

// They match for two copies of a recording, even if a file is not all there yet.
RecordingMarks marks_of_recording(const Demuxer& demuxer, const InputPlace& place);

}  // namespace holdfast::inline media
