#include "media/av1/frame_fitter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/rate.h"
#include "media/av1/capturer.h"

namespace holdfast::inline media {
namespace {

// Three captures are put off at most, since a viewer sees a longer gap.
constexpr Duration kLongestWait = 117ms;
// A frame that is a little too large waits for room, since a second try would take longer.
constexpr Duration kLongestHold = 50ms;
// Up to the first a page looks clean. The second saves a fifth of its bytes, and specks begin beyond it.
constexpr int kCleanPage = 36;
constexpr int kLeanPage = 46;
constexpr double kLeanShare = 0.8;
constexpr double kPageBytesPerGuess = 0.8;
// Moving text is worth a short wait, rather than be coarser than this.
constexpr int kBlotchy = 58;
// For each step that the quantizer falls, a picture takes this share of what it would cost afresh.
constexpr double kSharperStepShare = 1.0 / 30;
constexpr double kFewestSharperSteps = 3;
// Of the room, what the first try aims for, and each one after it.
constexpr std::array kAims{0.9, 0.7, 0.35, 0.0};

// Of a moving picture, against its size at the usual quantizer.
double relative_size(int quantizer) {
  return 1 - ((quantizer - Quantizer::kUsual) * 0.028);
}

bool is_new_page(const Change& change, const Picture& shown, const Picture& picture) {
  if (change.bytes < kFlipBytes || change.is_photo || change.scroll != Shift{}) return false;
  // A long scroll is as far from its reference, but viewers have seen it come.
  const Change step = guess_change(shown, picture);
  return step.scroll == Shift{} && step.bytes >= std::max(kFlipBytes, change.bytes / 4 * 3);
}

}  // namespace

// What to try next for one frame.
struct FrameFitter::Draft {
  enum class Job : std::uint8_t { kMove, kSharpen, kDraw };

  // Aims at that share of its bytes. Fails if nothing is left to give up.
  bool shrink(double share) {
    const double aim = share * kAims[std::min(shrinks++, kAims.size() - 1)];
    int& quantizer = quality.quantizer;
    if (job == Job::kSharpen && quantizer < sharpened_from) {
      quantizer = sharpened_from - static_cast<int>(aim * (sharpened_from - quantizer));
    } else if (job == Job::kDraw && to == kWholePage && quantizer < kLeanPage && share > kLeanShare) {
      quantizer = kLeanPage;
      shrinks = 0;
    } else if (job == Job::kDraw && to > from) {
      to = end_of_share(*before, *picture, from, to, aim);
    } else if (quantizer < kCoarsestQuantizer) {
      const double wanted = aim * relative_size(quantizer);
      while (quantizer < kCoarsestQuantizer && relative_size(quantizer) > wanted) ++quantizer;
    } else if (job != Job::kDraw || from > 0) {
      job = Job::kDraw;
      from = 0;
      to = end_of_share(*before, *picture, 0, kWholePage, share * kAims[0]);
      shrinks = 1;
    } else {
      return false;
    }
    return true;
  }

  // More room would not make a dense page whole, and sharpening is not worth a gap.
  [[nodiscard]] bool is_worth_waiting(double bytes, double room, double burst) const {
    if (job == Job::kDraw)
      return to == kWholePage && bytes * kLeanShare <= burst && bytes * kLeanShare > room;
    return job == Job::kMove && relative_size(quality.quantizer) * room / bytes < relative_size(kBlotchy);
  }

  SharedPicture before;  // what the reference was made from
  SharedPicture picture;
  Change change{};
  bool is_spine = false;
  Quantizer chooser;  // as it will be if the frame is made
  Quality quality{};
  Job job{};
  int sharpened_from = 0;
  // The blocks to draw.
  std::size_t from = 0;
  std::size_t to = kWholePage;
  std::size_t shrinks = 0;
};

FrameFitter::FrameFitter(double max_mbps, Duration playout)
    : bound_(max_mbps, playout),
      quantizer_(max_mbps, bound_.burst()),
      refill_(static_cast<std::uint32_t>(bytes_per_second_of(max_mbps) / kCapturesPerSecond)) {}

void FrameFitter::start_from(const SharedPicture& picture) {
  shown_ = picture;
  shown_at_ = kLongAgo;
  awaited_bytes_ = 0;
  drawn_ = kWholePage;
  is_turning_ = false;
}

FrameFitter::Fitted FrameFitter::key(Instant now, SlotCoder& coder, const SharedPicture& picture) {
  start_from(picture);
  const Quality quality = quantizer_.choose(now, {.kind = FrameKind::kSharedKey}, {}, UINT32_MAX);
  Fitted fitted{coder.encode_key(picture, quality.quantizer), quality};
  bound_.spend(now, 0);
  return fitted;
}

std::optional<FrameFitter::Fitted> FrameFitter::predict(Instant now, SlotCoder& coder,
                                                        const SharedPicture& picture,
                                                        const EncodeRequest& request,
                                                        std::uint32_t step_bytes) {
  const double room = bound_.room(now);
  const bool is_full = room >= bound_.burst();
  const bool may_wait = now - shown_at_ < kLongestWait && !is_full;
  if (may_wait && room < awaited_bytes_) return std::nullopt;

  Draft draft = begin(now, coder, picture, request, step_bytes);
  // A dense picture takes a tenth of a second to code, so none is tried that is expected to be too large.
  double bytes = expected_bytes(draft);
  for (bool is_tried = false;; is_tried = true) {
    if (bytes > room) {
      if (may_wait && draft.is_worth_waiting(bytes, room, bound_.burst())) return std::nullopt;
      const bool is_known_to_fail = is_tried || draft.quality.quantizer < kCoarsestQuantizer;
      if (is_known_to_fail && !draft.shrink(room / bytes)) return std::nullopt;
    }
    const SharedPicture input = blank_from(*draft.before, draft.picture, draft.to);
    Bytes payload = coder.predict(input, request, draft.quality, draft.change);
    bytes = static_cast<double>(payload.size());
    learn(draft, bytes);
    // At a cap so low that even plain ground is too large, later frames pay for it.
    if (bytes <= bound_.room(now + kLongestHold) || (is_full && !Draft(draft).shrink(0)))
      return accept(now, draft, input, std::move(payload));
    coder.take_back(request);
    awaited_bytes_ = draft.job == Draft::Job::kMove && draft.quality.quantizer >= kBlotchy ? bytes : 0;
  }
}

FrameFitter::Draft FrameFitter::begin(Instant now, const SlotCoder& coder, const SharedPicture& picture,
                                      const EncodeRequest& request, std::uint32_t step_bytes) const {
  const bool is_spine = request.kind != FrameKind::kInner;
  const SharedPicture& before = coder.original(request.read_slot);
  // What an inner frame drew of a page would be lost at the next spine frame.
  const SharedPicture so_far = blank_from(*before, picture, drawn_);
  Draft draft{
      .before = before, .picture = is_spine ? picture : so_far, .is_spine = is_spine, .chooser = quantizer_};
  draft.change = guess_change(*before, *draft.picture);
  draft.quality = draft.chooser.choose(now, request, draft.change, step_bytes);
  int& quantizer = draft.quality.quantizer;

  const bool goes_on = is_spine && is_turning_ && draft.change.scroll == Shift{} && !draft.change.is_photo;
  if (goes_on || is_new_page(draft.change, *shown_, *draft.picture)) {
    draft.job = Draft::Job::kDraw;
    draft.quality = {.quantizer = std::min(quantizer, kCleanPage)};
    if (goes_on && drawn_ != kWholePage && guess_change(*before, *so_far).bytes < kFlipBytes) {
      draft.from = drawn_;
      quantizer = kCleanPage;
    }
  } else if (is_spine && quantizer < quantizer_.of_spine()) {
    if (draft.quality.is_sharper) draft.job = Draft::Job::kSharpen;
    draft.sharpened_from = quantizer_.of_spine();
    const double each = kSharperStepShare * guess_change(Picture(picture->size()), *picture).bytes;
    const double spare = (kAims[0] * bound_.room(now)) - moving_bytes(draft.change, draft.sharpened_from);
    const double steps = std::clamp<double>(spare / (each + 1), kFewestSharperSteps, kCoarsestQuantizer);
    quantizer = std::max(quantizer, draft.sharpened_from - static_cast<int>(steps));
  }
  return draft;
}

double FrameFitter::expected_bytes(const Draft& draft) const {
  if (draft.from > 0) return undrawn_bytes_;
  if (draft.job == Draft::Job::kDraw) return kPageBytesPerGuess * draft.change.bytes;
  return moving_bytes(draft.change, draft.quality.quantizer) / kAims[0];
}

double FrameFitter::moving_bytes(const Change& change, int quantizer) const {
  return change.bytes * bytes_per_guess_[change.is_photo ? 1 : 0] * relative_size(quantizer);
}

void FrameFitter::learn(const Draft& draft, double bytes) {
  if (draft.job != Draft::Job::kMove || std::max(bytes, expected_bytes(draft)) < bound_.burst() / 3 ||
      draft.change.bytes < kLargeFrameBytes)
    return;
  double& known = bytes_per_guess_[draft.change.is_photo ? 1 : 0];
  const double seen = bytes / relative_size(draft.quality.quantizer) / draft.change.bytes;
  // Too low a figure costs a second try.
  known = std::max(seen, (known + seen) / 2);
}

FrameFitter::Fitted FrameFitter::accept(Instant now, const Draft& draft, const SharedPicture& input,
                                        Bytes payload) {
  quantizer_ = draft.chooser;
  if (draft.is_spine) quantizer_.settle_for(draft.quality.quantizer);
  quantizer_.spend(payload.size());
  bound_.spend(now, static_cast<double>(payload.size()));
  shown_ = input;
  shown_at_ = now;
  awaited_bytes_ = 0;

  const bool is_part = draft.to != kWholePage;
  if (is_part || draft.is_spine) drawn_ = draft.to;
  if (is_part) {
    // The rest of a page costs about as much for its detail as this part did.
    const double rest = guess_change(*input, *draft.picture).bytes;
    const double drawn =
        1.0 + guess_change(*blank_from(*draft.before, draft.picture, draft.from), *input).bytes;
    undrawn_bytes_ = rest * std::clamp(static_cast<double>(payload.size()) / drawn, 0.5, 3.0);
  }
  if (draft.job == Draft::Job::kDraw || draft.is_spine) is_turning_ = is_part || !draft.is_spine;
  const Drawn drawn = draft.from > 0 ? Drawn::kLaterPart : is_part ? Drawn::kFirstPart : Drawn::kWhole;
  return {std::move(payload), draft.quality, draft.change.bytes, drawn};
}

FrameRoom FrameFitter::room(Instant now) const {
  return {.bytes = static_cast<std::uint32_t>(bound_.room(now)),
          .window = static_cast<std::uint32_t>(bound_.burst()),
          .refill = refill_};
}

void FrameFitter::on_other_frame(Instant now, const SharedPicture& picture, std::size_t bytes) {
  start_from(picture);
  bound_.spend(now, static_cast<double>(bytes));
}

Instant FrameFitter::next_part_at() const {
  return drawn_ == kWholePage ? kNever : bound_.room_at(undrawn_bytes_ / kAims[0]);
}

}  // namespace holdfast::inline media
