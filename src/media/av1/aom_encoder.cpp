#include "media/av1/aom_encoder.h"

#include <aom/aomcx.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/invariant.h"
#include "media/av1/codec_threads.h"

namespace holdfast::inline media {
namespace {

// Never binds, since each frame's quantizer is pinned.
constexpr int kNominalKbps = 6000;
constexpr int kOnlyOnReferences = 2;

aom_image_t wrap(const Picture& picture) {
  aom_image_t image{};
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): libaom only reads it
  auto* pixels = const_cast<std::uint8_t*>(picture.bytes().data());
  aom_img_wrap(&image, AOM_IMG_FMT_I420, static_cast<unsigned>(picture.width(0)),
               static_cast<unsigned>(picture.height(0)), 1, pixels);
  return image;
}

}  // namespace

AomEncoder::AomEncoder(PictureSize size, Use use, PictureSize stream_size) {
  check(aom_codec_enc_config_default(aom_codec_av1_cx(), &config_, AOM_USAGE_REALTIME));
  config_.g_w = static_cast<unsigned>(size.width);
  config_.g_h = static_cast<unsigned>(size.height);
  config_.g_forced_max_frame_width = static_cast<unsigned>(stream_size.width);
  config_.g_forced_max_frame_height = static_cast<unsigned>(stream_size.height);
  config_.g_threads = use.has_one_thread ? 1 : codec_threads().load();
  config_.g_timebase = {1, 30};
  config_.g_lag_in_frames = 0;
  // A join key restores pixels only, so no frame may inherit its reference's probabilities.
  config_.g_error_resilient = AOM_ERROR_RESILIENT_DEFAULT;
  config_.kf_mode = AOM_KF_DISABLED;
  config_.rc_end_usage = AOM_CBR;
  config_.rc_target_bitrate = kNominalKbps;
  config_.rc_dropframe_thresh = 0;
  check(aom_codec_enc_init(&codec_, aom_codec_av1_cx(), &config_, 0));
  choose_tools(use);
}

AomEncoder::~AomEncoder() {
  aom_codec_destroy(&codec_);
}

PictureSize AomEncoder::size() const {
  return {static_cast<int>(config_.g_w), static_cast<int>(config_.g_h)};
}

void AomEncoder::check(aom_codec_err_t result) const {
  invariant(result == AOM_CODEC_OK,
            codec_.err_detail != nullptr ? codec_.err_detail : aom_codec_err_to_string(result));
}

void AomEncoder::choose_tools(Use use) {
  const std::initializer_list<std::pair<int, int>> controls = {
      {AOME_SET_CPUUSED, 7},
      {AV1E_SET_TUNE_CONTENT, use.is_of_film ? AOM_CONTENT_DEFAULT : AOM_CONTENT_SCREEN},
      {AV1E_SET_ROW_MT, 1},
      {AV1E_SET_TILE_COLUMNS, use.has_one_tile ? 0 : 2},  // a logarithm
      {AV1E_SET_ENABLE_OBMC, 0},
      // libaom never filters its own copy of a frame that no slot keeps. If decoders did, the two could not
      // be compared.
      {AV1E_SET_LOOPFILTER_CONTROL, kOnlyOnReferences},
      {AV1E_SET_ENABLE_CDEF, kOnlyOnReferences},
      {AV1E_SET_SUPERBLOCK_SIZE, AOM_SUPERBLOCK_SIZE_64X64},
      {AV1E_SET_AQ_MODE, 0},
      {AV1E_SET_DELTAQ_MODE, 0},
      {AV1E_SET_ENABLE_TPL_MODEL, 0},
      {AV1E_SET_COEFF_COST_UPD_FREQ, 2},
      {AV1E_SET_MODE_COST_UPD_FREQ, 2},
      {AV1E_SET_MV_COST_UPD_FREQ, 3},
      // To try these on each small block nearly doubles the time of a key, and saves no bytes on a desktop.
      {AV1E_SET_ENABLE_DIAGONAL_INTRA, 0},
      {AV1E_SET_ENABLE_ANGLE_DELTA, 0},
      {AV1E_SET_ENABLE_SMOOTH_INTRA, 0},
      {AV1E_SET_ENABLE_FILTER_INTRA, 0},
      // These would tie a frame to more than its reference's pixels.
      {AV1E_SET_ENABLE_ORDER_HINT, 0},
      {AV1E_SET_ENABLE_REF_FRAME_MVS, 0},
      {AV1E_SET_ENABLE_GLOBAL_MOTION, 0},
      {AV1E_SET_COLOR_PRIMARIES, AOM_CICP_CP_BT_709},
      {AV1E_SET_TRANSFER_CHARACTERISTICS, AOM_CICP_TC_SRGB},
      {AV1E_SET_MATRIX_COEFFICIENTS, AOM_CICP_MC_BT_709},
      {AV1E_SET_COLOR_RANGE, AOM_CR_STUDIO_RANGE},
  };
  for (const auto& [control, value] : controls) check(aom_codec_control(&codec_, control, value));
}

// With one layer libaom would number the frames, and a decoder refuses holes in those numbers.
void AomEncoder::declare_layers(int quantizer) {
  aom_svc_params_t layers{.number_spatial_layers = 1,
                          .number_temporal_layers = 2,
                          .max_quantizers = {quantizer, quantizer},
                          .min_quantizers = {quantizer, quantizer},
                          .scaling_factor_num = {1},
                          .scaling_factor_den = {1},
                          .layer_target_bitrate = {kNominalKbps / 2, kNominalKbps},
                          .framerate_factor = {2, 1}};
  check(aom_codec_control(&codec_, AV1E_SET_SVC_PARAMS, &layers));
}

void AomEncoder::choose_slots(const EncodeRequest& request) {
  // libaom finds what moved by comparing with the last frame of layer 0, so that has to be the spine.
  aom_svc_layer_id_t layer{.temporal_layer_id = request.kind == FrameKind::kInner ? 1 : 0};
  check(aom_codec_control(&codec_, AV1E_SET_SVC_LAYER_ID, &layer));

  aom_svc_ref_frame_config_t slots{};
  if (is_key(request.kind)) {
    // Otherwise libaom leaves its own copy of the key unfiltered, and drifts away from every decoder.
    std::ranges::fill(slots.refresh, 1);
  } else {
    slots.reference[0] = 1;
    std::ranges::fill(slots.ref_idx, request.read_slot);
    if (request.refresh_slot != kNoSlot) {
      slots.ref_idx[1] = request.refresh_slot;  // unused, but libaom refreshes only slots that are named
      slots.refresh[request.refresh_slot] = 1;
    }
  }
  check(aom_codec_control(&codec_, AV1E_SET_SVC_REF_FRAME_CONFIG, &slots));
}

Bytes AomEncoder::warm_up() {
  const Picture blank(size());
  Bytes key = encode(blank, {.kind = FrameKind::kSharedKey}, {kCoarsestQuantizer, kUsualSpeed});
  // The first frame of its upper layer finds no motion, and would code a scrolling page anew.
  encode(blank, {.kind = FrameKind::kInner, .read_slot = 0}, {kCoarsestQuantizer, kUsualSpeed});
  return key;
}

Bytes AomEncoder::encode(const Picture& picture, const EncodeRequest& request, Effort effort) {
  const bool lossless = effort.quantizer == kLosslessQuantizer;
  if (std::exchange(is_lossless_, lossless) != lossless)
    check(aom_codec_control(&codec_, AV1E_SET_LOSSLESS, lossless ? 1 : 0));
  check(aom_codec_control(&codec_, AOME_SET_CPUUSED, effort.speed));
  check(aom_codec_control(&codec_, AV1E_SET_ENABLE_PALETTE, effort.has_palette ? 1 : 0));
  declare_layers(effort.quantizer);
  choose_slots(request);

  const aom_image_t image = wrap(picture);
  const bool key = is_key(request.kind);
  check(aom_codec_encode(&codec_, &image, frames_++, 1, key ? AOM_EFLAG_FORCE_KF : 0));

  aom_codec_iter_t place = nullptr;
  const aom_codec_cx_pkt_t* packet = aom_codec_get_cx_data(&codec_, &place);
  invariant(packet != nullptr && packet->kind == AOM_CODEC_CX_FRAME_PKT, "libaom drops no frame");
  invariant(((packet->data.frame.flags & AOM_FRAME_IS_KEY) != 0) == key, "libaom makes keys only when told");
  const auto* data = static_cast<const std::uint8_t*>(packet->data.frame.buf);
  return {data, data + packet->data.frame.sz};
}

PictureView AomEncoder::reconstruction() {
  aom_image_t image{};
  check(aom_codec_control(&codec_, AV1_GET_NEW_FRAME_IMAGE, &image));
  return {size(),
          {image.planes[0], image.planes[1], image.planes[2]},
          {image.stride[0], image.stride[1], image.stride[2]}};
}

void AomEncoder::load(std::uint8_t slot, const Picture& picture) {
  // libaom copies whole rows of its own buffer, whose sides are multiples of 8.
  const auto pad = [](int side) { return (side + 7) / 8 * 8; };
  const PictureSize padded_size{pad(picture.width(0)), pad(picture.height(0))};
  std::optional<Picture> padded;
  if (padded_size != picture.size()) {
    padded.emplace(padded_size);
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      for (int y = 0; y < picture.height(plane); ++y) {
        std::copy_n(picture.row(plane, y), picture.width(plane), padded->row(plane, y));
      }
    }
  }
  av1_ref_frame_t reference{.idx = slot, .img = wrap(padded ? *padded : picture)};
  aom_img_set_rect(&reference.img, 0, 0, config_.g_w, config_.g_h, 0);
  check(aom_codec_control(&codec_, AV1_SET_REFERENCE, &reference));
}

}  // namespace holdfast::inline media
