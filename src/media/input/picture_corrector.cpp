#include "media/input/picture_corrector.h"

#include <fmt/format.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "media/input/picture_converter.h"

namespace holdfast::inline media {
namespace {

constexpr int kThreads = 4;

// Every filter here has a comma before it. Other angles become the nearest quarter turn.
std::string turn_for(const std::uint8_t* display_matrix, std::size_t bytes) {
  std::array<std::int32_t, 9> matrix{};
  if (display_matrix == nullptr || bytes < sizeof matrix) return "";
  std::memcpy(matrix.data(), display_matrix, sizeof matrix);
  const bool on_its_side = std::llabs(matrix[1]) > std::llabs(matrix[0]);
  std::string filters = on_its_side ? ",transpose=cclock_flip" : "";
  if (matrix[on_its_side ? 3 : 0] < 0) filters += ",hflip";
  if (matrix[on_its_side ? 1 : 4] < 0) filters += ",vflip";
  return filters;
}

bool is_yuv(const AVFrame& frame) {
  const AVPixFmtDescriptor& format = *av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format));
  return format.nb_components >= 3 && (format.flags & AV_PIX_FMT_FLAG_RGB) == 0;
}

bool is_grey(const AVFrame& frame) {
  return frame.format != AV_PIX_FMT_PAL8 &&
         av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format))->nb_components < 3;
}

// The primaries of standard definition are so near BT.709's that players leave them, and converting is dear.
bool is_wide_gamut(AVColorPrimaries primaries) {
  return primaries == AVCOL_PRI_BT2020 || primaries == AVCOL_PRI_SMPTE431 ||
         primaries == AVCOL_PRI_SMPTE432 || primaries == AVCOL_PRI_FILM;
}

// zscale refuses a frame that leaves part of its colour unsaid, so this fills in what is usual.
void complete_colour(AVFrame& frame, bool is_hdr) {
  if (frame.color_primaries == AVCOL_PRI_UNSPECIFIED) frame.color_primaries = AVCOL_PRI_BT2020;
  if (frame.color_trc == AVCOL_TRC_UNSPECIFIED) frame.color_trc = AVCOL_TRC_BT709;
  if (!is_yuv(frame)) {
    frame.colorspace = AVCOL_SPC_RGB;
  } else if (frame.colorspace == AVCOL_SPC_UNSPECIFIED) {
    frame.colorspace =
        is_hdr || frame.color_primaries == AVCOL_PRI_BT2020 ? AVCOL_SPC_BT2020_NCL : AVCOL_SPC_BT709;
  }
}

// It is shrunk first, since this is dear for each pixel. 203 cd/m² is the white of paper in HDR (BT.2408).
std::string to_bt709_for(AVFrame& frame) {
  const bool is_hdr = frame.color_trc == AVCOL_TRC_ARIB_STD_B67 || frame.color_trc == AVCOL_TRC_SMPTE2084;
  if (!is_hdr && !is_wide_gamut(frame.color_primaries)) return "";
  complete_colour(frame, is_hdr);
  const PictureSize size = streamed_size({frame.width, frame.height});
  // An odd row or column is cropped, since scaling it away would blur all the text.
  const std::string fit = fmt::format(",crop={}:{}:0:0,scale={}:{}", std::max(1, frame.width & ~1),
                                      std::max(1, frame.height & ~1), size.width, size.height);
  return fit + (is_hdr ? ",zscale=t=linear:npl=203:p=709,format=gbrpf32le"
                         ",tonemap=mobius:param=0.6:peak=5:desat=0,zscale=t=709:m=709:r=tv,format=yuv420p"
                       : ",zscale=p=709:m=709:r=tv,format=yuv420p");
}

// A field's stated shape is mostly that of its frame's pixels. One that is far narrower is its own.
std::string double_height_of(const AVFrame& field) {
  const double stated = field.sample_aspect_ratio.num > 0 ? av_q2d(field.sample_aspect_ratio) : 1;
  return fmt::format(",scale=iw:2*ih,setsar=r={}:max=1000", stated < 0.75 ? 2 * stated : stated);
}

}  // namespace

PictureCorrector::PictureCorrector(const AVStream& stream)
    : stream_aspect_(stream.sample_aspect_ratio),
      has_lone_fields_(stream.codecpar->codec_id == AV_CODEC_ID_HEVC) {
  std::size_t bytes = 0;
  const std::uint8_t* matrix = av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, &bytes);
  turn_ = turn_for(matrix, bytes);
}

bool PictureCorrector::build_graph(const AVFrame& frame, const std::string& filters) {
  graph_.reset(avfilter_graph_alloc());
  graph_->nb_threads = kThreads;
  const std::string text =
      fmt::format("buffer@in=video_size={}x{}:pix_fmt={}:time_base=1/{}{},buffersink@out", frame.width,
                  frame.height, frame.format, AV_TIME_BASE, filters);
  return avfilter_graph_parse_ptr(graph_.get(), text.c_str(), nullptr, nullptr, nullptr) >= 0 &&
         avfilter_graph_config(graph_.get(), nullptr) >= 0;
}

// It lies half a row lower, so showing both fields would make text tremble.
bool PictureCorrector::is_bottom_field(const AVFrame& frame) const {
  return has_lone_fields_ && frame.interlaced_frame != 0 && frame.top_field_first == 0;
}

bool PictureCorrector::correct(AVFrame& frame) {
  if (stream_aspect_.num > 0) frame.sample_aspect_ratio = stream_aspect_;
  if (const AVFrameSideData* matrix = av_frame_get_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX)) {
    turn_ = turn_for(matrix->data, matrix->size);
  }
  // A PNG that calls itself interlaced has no fields. Better filters than this one wait for the next frame.
  const bool is_interlaced = is_yuv(frame) && frame.interlaced_frame != 0;
  std::string filters = is_interlaced && !has_lone_fields_ ? ",kerndeint" : "";
  // The scaler would turn a palette into BT.601, whatever it is told.
  if (frame.format == AV_PIX_FMT_PAL8) filters += ",format=rgb24";
  if (is_grey(frame) && frame.color_range == AVCOL_RANGE_UNSPECIFIED) frame.color_range = AVCOL_RANGE_JPEG;
  filters += to_bt709_for(frame);
  if (is_interlaced && has_lone_fields_) filters += double_height_of(frame);
  filters += turn_;
  if (filters.empty()) return true;

  const auto wanted = std::tuple{frame.width, frame.height, frame.format, filters};
  if (std::exchange(built_for_, wanted) != wanted && !build_graph(frame, filters)) graph_.reset();
  return graph_ &&
         av_buffersrc_add_frame(avfilter_graph_get_filter(graph_.get(), "buffer@in"), &frame) >= 0 &&
         av_buffersink_get_frame(avfilter_graph_get_filter(graph_.get(), "buffersink@out"), &frame) >= 0;
}

}  // namespace holdfast::inline media
