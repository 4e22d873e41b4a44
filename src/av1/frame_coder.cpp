#include "av1/frame_coder.h"

#include <algorithm>
#include <thread>

#include "av1/change_guess.h"
#include "base/invariant.h"

namespace holdfast {
namespace {

constexpr std::uint32_t kLargeFrameBytes = 4000;
// A change this large is taken for a new page.
constexpr std::uint32_t kFlipBytes = 30000;
// Each takes a joiner some 20 ms to decode, and so does the correction before it.
constexpr std::size_t kMaxPageFrames = 4;

}  // namespace

FrameCoder::FrameCoder(double max_mbps, int max_versions)
    : coders_(static_cast<std::size_t>(max_versions)), quantizer_(max_mbps) {}

void FrameCoder::prepare(PictureSize size) {
  for (std::optional<VersionCoder>& coder : coders_) fit(coder, size);
  fit(flip_coder_, size, Parallelism::kWide);
}

void FrameCoder::resume(std::uint8_t slot, const SharedPicture& decoded) {
  prepare(decoded->size());
  slots_ = {};
  slots_[slot] = {decoded, decoded};
  spine_ = {{slot, decoded}};
}

std::vector<FrameCoder::Job> FrameCoder::plan(Instant now, const Picture& picture,
                                              std::span<const EncodeRequest> requests) {
  invariant(requests.size() <= coders_.size(), "no more versions are asked for than the format allows");
  std::vector<VersionCoder*> idle;
  for (std::optional<VersionCoder>& coder : coders_) idle.push_back(&coder.value());

  std::vector<Job> jobs;
  for (const EncodeRequest& request : requests) {
    Job& job = jobs.emplace_back(request);
    auto chosen = idle.begin();
    if (!is_key(request.kind)) {
      job.reference = slots_[request.read_slot];
      invariant(job.reference.original->size() == picture.size(), "a picture of a new size gets a key");
      job.guessed_bytes = guess_change_bytes(*job.reference.original, picture);
      chosen = std::ranges::max_element(idle, {}, [&](const VersionCoder* coder) {
        return coder->holds(request.read_slot, job.reference);
      });
    }
    const bool is_flip = request.kind != FrameKind::kInner && job.guessed_bytes >= kFlipBytes;
    job.coder = is_flip ? &flip_coder_.value() : *chosen;
    idle.erase(chosen);
    job.quality = quantizer_.choose(now, request, job.guessed_bytes);
  }
  return jobs;
}

void FrameCoder::run(Job& job, const SharedPicture& picture, const Deliver& deliver) {
  const EncodeRequest& request = job.request;
  CodedFrame frame;
  if (is_key(request.kind)) {
    frame = job.coder->encode_key(picture, job.quality.quantizer);
    slots_.fill({picture, frame.decoded});
  } else {
    frame = job.coder->predict(picture, request, job.reference, job.quality,
                               job.guessed_bytes >= kLargeFrameBytes);
    if (frame.decoded) slots_[request.refresh_slot] = {picture, frame.decoded};
  }
  if (request.kind != FrameKind::kInner) extend_spine(job, frame);
  job.bytes = frame.payload.size();
  deliver(request, std::move(frame));
}

void FrameCoder::extend_spine(const Job& job, const CodedFrame& frame) {
  invariant(frame.decoded != nullptr, "a spine frame is kept in a slot");
  const bool key = is_key(job.request.kind);
  spine_.decoded = {key ? std::uint8_t{0} : job.request.refresh_slot, frame.decoded};
  Page& page = spine_.page;
  // A long scroll is guessed to be as large, but then costs far less, since it takes most from its reference.
  const bool is_flip =
      job.guessed_bytes >= kFlipBytes && frame.payload.size() * 5 >= job.guessed_bytes * std::size_t{2};
  if (key || is_flip) {
    page.clear();
  } else if (page.empty() || !job.quality.is_sharper || frame.payload.size() < kLargeFrameBytes ||
             page.size() == kMaxPageFrames) {
    return;
  }
  page.push_back(std::make_shared<PageFrame>(SlotPicture{job.request.read_slot, job.reference.decoded},
                                             spine_.decoded, frame.payload));
}

void FrameCoder::encode(Instant now, const SharedPicture& picture, std::span<const EncodeRequest> requests,
                        const Deliver& deliver) {
  prepare(picture->size());
  std::vector<Job> jobs = plan(now, *picture, requests);
  {
    std::vector<std::jthread> others;
    for (Job& job : std::span(jobs).subspan(1)) others.emplace_back([&] { run(job, picture, deliver); });
    run(jobs[0], picture, deliver);
  }
  // A viewer gets one version of each capture.
  quantizer_.spend(std::ranges::max(jobs, {}, &Job::bytes).bytes);
}

CodedFrame FrameCoder::encode(Instant now, const SharedPicture& picture, const EncodeRequest& request) {
  CodedFrame coded;
  encode(now, picture, {&request, 1},
         [&](const EncodeRequest&, CodedFrame frame) { coded = std::move(frame); });
  return coded;
}

}  // namespace holdfast
