#include "media/replay/picture_chains.h"

#include <ranges>

namespace holdfast::inline media {

struct PictureChains::Link {
  // A long chain would overflow the stack.
  ~Link() {
    while (over.use_count() == 1) over = std::move(over->over);
  }

  Frame frame;
  Chain over;
};

void PictureChains::add(const PlayedEntry& entry) {
  if (!entry.frame) return;
  const FrameHeader& header = entry.frame->header();
  const auto link =
      std::make_shared<Link>(*entry.frame, is_key(header.kind) ? nullptr : slots_[header.read_slot]);
  slots_.store(header.kind, header.refresh_slot, link);
  if (!entry.is_cut && !entry.is_behind) shown_ = link;
}

void PictureChains::shorten(const Frame& checkpoint) {
  for (std::uint8_t slot = 0; slot < kSlotCount; ++slot) {
    const Chain& link = slots_[slot];
    if (!link || link->frame.picture_checksum() != checkpoint.picture_checksum()) continue;
    link->frame = checkpoint;
    link->over = nullptr;
  }
}

void PictureChains::decode(const Link* link, Dav1dDecoder& decoder, Pictures& known) {
  std::vector<const Link*> steps;
  for (; link != nullptr && !known.contains(link); link = link->over.get()) steps.push_back(link);
  if (steps.empty()) return;
  if (link != nullptr) decoder.load(steps.back()->frame.header().read_slot, known.at(link));
  std::optional<PictureView> shown;
  for (const Link* step : steps | std::views::reverse) shown = decoder.show(step->frame.payload());
  if (shown) known.emplace(steps.front(), *shown);
}

std::optional<std::pair<Picture, PictureSize>> PictureChains::picture() const {
  Dav1dDecoder decoder;
  Pictures known;
  decode(shown_.get(), decoder, known);
  if (known.empty()) return std::nullopt;
  return std::pair(std::move(known.begin()->second), decoder.stream_size());
}

void PictureChains::restore(Dav1dDecoder& decoder) const {
  // The later ones mostly follow from the earlier.
  std::multimap<FrameId, const Link*> in_order;
  for (std::uint8_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots_[slot]) in_order.emplace(slots_[slot]->frame.header().id, slots_[slot].get());
  }
  Pictures known;
  for (const auto& [id, link] : in_order) decode(link, decoder, known);
  for (std::uint8_t slot = 0; slot < kSlotCount; ++slot) {
    if (known.contains(slots_[slot].get())) decoder.load(slot, known.at(slots_[slot].get()));
  }
}

}  // namespace holdfast::inline media
