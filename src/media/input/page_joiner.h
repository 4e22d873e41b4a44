#pragma once

#include <deque>
#include <map>
#include <optional>

#include "transport/srt/page_messages.h"

namespace holdfast::inline media {

// Makes one stream of the pieces that a presenter's page sends by several paths. The first copy of each
// counts. It gives a picture only after all that it is predicted from, and sound waits for no picture but
// the first.
class PageJoiner {
 public:
  static constexpr std::size_t kMostWaitingPieces = 4 * PagePiece::kMostOfAPicture;

  struct Packet {
    bool is_sound = false;
    bool is_key = false;
    std::uint32_t stamp_ms = 0;
    Bytes bytes;
  };

  // It passes over a message that is no piece.
  void put(ByteView message);
  std::optional<Packet> take();
  // The number of the newest that it has given, or 0 while it needs a key.
  [[nodiscard]] std::uint32_t picture() const { return needs_key_ ? 0 : given_picture_; }
  // As the newest sound says, whichever path brought it.
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // It joins no more pictures until a later key. The sound goes on.
  void await_key() { needs_key_ = true; }

 private:
  struct Picture {
    [[nodiscard]] bool is_whole() const { return pieces.size() == count; }

    Packet packet;
    std::size_t count = 0;
    std::map<std::uint16_t, Bytes> pieces;
  };

  void put_sound(const PagePiece& piece);
  void put_picture(const PagePiece& piece);
  void give_oldest();
  void drop_oldest();

  std::map<std::uint32_t, Picture> waiting_;
  std::size_t waiting_pieces_ = 0;
  std::deque<Packet> ready_;
  std::optional<Packet> early_sound_;  // the newest, until there is a picture
  std::uint32_t given_sound_ = 0;
  std::uint32_t given_picture_ = 0;
  bool needs_key_ = true;
  bool is_paused_ = false;
};

}  // namespace holdfast::inline media
