// AV1's bytes, fidelity and join keys on every frame of a clip, in a plain chain and in the reference tree.
// Also the tree's cost by the synthetic codec's formula, if each capture changes what it did in AV1's chain.
// Usage: av1_bytes_bench CLIP CARRY

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <string>
#include <vector>

#include "av1/change_guess.h"
#include "av1/dav1d_decoder.h"
#include "av1/frame_coder.h"
#include "av1/join_key_coder.h"
#include "av1_kit/fidelity.h"
#include "av1_kit/reference_tree.h"
#include "codec/screen_costs.h"
#include "input/demuxer.h"
#include "input/track.h"

namespace holdfast {
namespace {

std::vector<SharedPicture> read_clip(const std::string& path) {
  std::vector<SharedPicture> pictures;
  const InputPlace place = parse_input(path, "").value();
  const auto demuxer = Demuxer::open(place, {}).value();
  const auto decoder = std::move(Track::open_decoder(*demuxer->context().streams[0], place).value()->codec);
  const Owned<AVFrame> frame(av_frame_alloc());
  PictureConverter converter;
  for (bool more = true; more;) {
    const Owned<AVPacket> packet = demuxer->read(30s).value();
    more = packet != nullptr;
    if (more && packet->stream_index != 0) continue;
    avcodec_send_packet(decoder.get(), packet.get());
    while (avcodec_receive_frame(decoder.get(), frame.get()) == 0)
      pictures.push_back(converter.convert(*frame));
  }
  return pictures;
}

struct Run {
  std::vector<EncodeRequest> requests;
  std::vector<double> sizes;
  double mean_bytes = 0;  // without the key
};

Run encode(const std::vector<SharedPicture>& pictures, unsigned period) {
  FrameCoder coder(kDefaultMaxMbps);
  ReferenceTree tree(period);
  Dav1dDecoder decoder;
  Run run;
  const auto count = static_cast<double>(pictures.size());
  JoinKeyCoder join_keys;
  std::string joins;
  double error = 0;  // as a share of the peak's power
  double ssim = 0;
  double worst_block = 99;
  for (std::size_t index = 0; index < pictures.size(); ++index) {
    const std::uint32_t change = index == 0 ? 0 : guess_change_bytes(*pictures[index - 1], *pictures[index]);
    const EncodeRequest& request = run.requests.emplace_back(tree.next(FrameId{index + 1}, change));
    const Bytes payload = coder.encode(Instant{Duration{1s} * index / 30}, pictures[index], request).payload;
    run.sizes.push_back(static_cast<double>(payload.size()));
    if (index > 0) run.mean_bytes += run.sizes.back() / (count - 1);
    const Picture shown = decoder.decode(payload).value();
    const Fidelity fidelity = compare(*pictures[index], shown);
    error += std::pow(10, -fidelity.whole / 10) / count;
    ssim += similarity(*pictures[index], shown) / count;
    worst_block = std::min(worst_block, fidelity.worst_block);
    if (index % 60 == 59) joins += " " + std::to_string(join_keys.encode(coder.spine()).size() / 1000);
  }
  std::printf("AV1, period %u: %.0f kB; key %.0f B, then mean %.0f B, max %.0f B\n", period,
              (run.sizes[0] + (run.mean_bytes * (count - 1))) / 1000, run.sizes[0], run.mean_bytes,
              *std::max_element(run.sizes.begin() + 1, run.sizes.end()));
  std::printf("  %.1f dB, worst block %.1f dB, SSIM %.5f; a join every 2 s, kB:%s\n", -10 * std::log10(error),
              worst_block, ssim, joins.c_str());
  return run;
}

double modelled_mean(const Run& chain, const Run& tree, double carry) {
  ScreenModel model{.key_bytes = lecture_screen().key_bytes};
  model.floor_bytes = static_cast<std::uint32_t>(std::ranges::min(chain.sizes));
  for (const double bytes : chain.sizes) model.phases.push_back({1, bytes - model.floor_bytes, carry});
  const ScreenCosts costs(model, 1);
  double bytes = 0;
  for (const EncodeRequest& request : std::span(tree.requests).subspan(1)) {
    bytes += costs.predicted_bytes(request.id, request.reference);
  }
  return bytes / static_cast<double>(tree.requests.size() - 1);
}

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) {
  if (count != 3) {
    std::fputs("usage: av1_bytes_bench CLIP CARRY\n", stderr);
    return 2;
  }
  const auto pictures = holdfast::read_clip(arguments[1]);
  const auto chain = holdfast::encode(pictures, 1);
  const auto tree = holdfast::encode(pictures, 8);
  std::printf("tree over chain: AV1 %.2f, formula %.2f\n", tree.mean_bytes / chain.mean_bytes,
              holdfast::modelled_mean(chain, tree, std::stod(arguments[2])) / chain.mean_bytes);
}
