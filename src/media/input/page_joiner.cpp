#include "media/input/page_joiner.h"

#include <utility>

namespace holdfast::inline media {

void PageJoiner::put(ByteView message) {
  const std::optional<PagePiece> piece = PagePiece::read(message);
  if (!piece || piece->number <= (piece->is_sound ? given_sound_ : given_picture_)) return;
  piece->is_sound ? put_sound(*piece) : put_picture(*piece);
}

void PageJoiner::put_sound(const PagePiece& piece) {
  given_sound_ = piece.number;
  is_paused_ = piece.is_paused;
  Packet& packet = given_picture_ == 0 ? early_sound_.emplace(Packet{}) : ready_.emplace_back();
  packet = {true, true, piece.stamp_ms, Bytes(piece.bytes.begin(), piece.bytes.end())};
}

void PageJoiner::put_picture(const PagePiece& piece) {
  if (waiting_pieces_ == kMostWaitingPieces) drop_oldest();
  Picture& picture =
      waiting_.try_emplace(piece.number, Picture{{false, piece.is_key, piece.stamp_ms}, piece.count})
          .first->second;
  if (piece.count != picture.count ||
      !picture.pieces.try_emplace(piece.index, piece.bytes.begin(), piece.bytes.end()).second)
    return;
  ++waiting_pieces_;
  if (picture.is_whole() && picture.packet.is_key) {
    while (waiting_.begin()->first != piece.number) drop_oldest();
    give_oldest();
    needs_key_ = false;
  }
  while (!needs_key_ && !waiting_.empty() && waiting_.begin()->first == given_picture_ + 1 &&
         waiting_.begin()->second.is_whole())
    give_oldest();
}

void PageJoiner::give_oldest() {
  // The first packet sets the input's delay, and a key is late by the time that it took.
  if (early_sound_) ready_.push_back(*std::exchange(early_sound_, std::nullopt));
  const auto& [number, picture] = *waiting_.begin();
  Bytes& whole = ready_.emplace_back(picture.packet).bytes;
  for (const auto& [index, bytes] : picture.pieces) whole.insert(whole.end(), bytes.begin(), bytes.end());
  given_picture_ = number;
  drop_oldest();
}

void PageJoiner::drop_oldest() {
  waiting_pieces_ -= waiting_.begin()->second.pieces.size();
  waiting_.erase(waiting_.begin());
}

std::optional<PageJoiner::Packet> PageJoiner::take() {
  if (ready_.empty()) return std::nullopt;
  Packet packet = std::move(ready_.front());
  ready_.pop_front();
  return packet;
}

}  // namespace holdfast::inline media
