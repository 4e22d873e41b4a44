#include "media/replay/mp4_writer.h"

namespace holdfast::inline media {
namespace {

// A name with a colon would otherwise be taken for an address.
std::string url_of(const std::filesystem::path& path) {
  return "file:" + path.string();
}

}  // namespace

Mp4Writer::Mp4Writer(const std::filesystem::path& path, const Clip& first, const std::string& flags) {
  AVFormatContext* muxer = nullptr;
  require_success(avformat_alloc_output_context2(&muxer, nullptr, "mp4", url_of(path).c_str()),
                  "cannot write MP4");
  muxer_.reset(muxer);
  for (const Clip::Track& track : first.tracks) {
    AVStream* stream = avformat_new_stream(muxer, nullptr);
    avcodec_parameters_from_context(stream->codecpar, &track.coder);
    stream->time_base = track.coder.time_base;
  }
  open(path);
  Options options({{"movflags", flags}, {"use_editlist", "0"}, {"avoid_negative_ts", "disabled"}});
  require_written(avformat_write_header(muxer, options.get()));
}

void Mp4Writer::write(const Clip& clip) {
  for (int index = 0; index < std::ssize(clip.tracks); ++index) {
    for (const Owned<AVPacket>& packet : clip.tracks[index].packets) {
      packet->stream_index = index;
      av_packet_rescale_ts(packet.get(), clip.tracks[index].coder.time_base,
                           muxer_->streams[index]->time_base);
      require_written(av_write_frame(muxer_.get(), packet.get()));
    }
  }
}

void Mp4Writer::write_fragment(const Clip& clip, const std::filesystem::path& path) {
  open(path.string() + ".draft");
  write(clip);
  require_written(av_write_frame(muxer_.get(), nullptr));
  std::filesystem::rename(path_, path);
}

void Mp4Writer::finish() {
  require_written(av_write_trailer(muxer_.get()));
}

void Mp4Writer::open(const std::filesystem::path& path) {
  path_ = path;
  require_success(avio_open(&muxer_->pb, url_of(path).c_str(), AVIO_FLAG_WRITE),
                  "cannot write " + path.string());
  file_.reset(muxer_->pb);
}

void Mp4Writer::require_written(int result) const {
  avio_flush(file_.get());
  require_success(std::min(result, file_->error), "cannot write " + path_.string());
}

}  // namespace holdfast::inline media
