#pragma once

#include "transport/rtmp/ts_pictures.h"
#include "transport/whip/rtp_packet.h"

namespace holdfast::inline transport {

// Joins packets into pictures of H.264 or H.265, by RFC 6184 and RFC 7798.
class RtpPictures {
 public:
  struct Joined {
    TsFrame frame;
    std::uint32_t stamp = 0;
  };

  explicit RtpPictures(bool is_h265) { pictures_.set_h265(is_h265); }

  // For each packet in order. Gives the pictures that it completes.
  std::vector<Joined> put(Instant now, const RtpPacket& packet);
  void want_key() { wants_key_ = true; }
  // Until one begins to come.
  [[nodiscard]] bool wants_key() const { return wants_key_; }

 private:
  void unpack(ByteView payload);
  void add_fragment(ByteView header, std::uint32_t flags, ByteView bytes);
  void note_type(ByteView unit);
  void finish(Instant now, std::vector<Joined>& into);

  TsPictures pictures_;
  bool wants_key_ = true;
  // Of the picture that is being joined.
  std::uint32_t stamp_ = 0;
  std::vector<Bytes> units_;
  Bytes fragments_;
  std::size_t bytes_ = 0;
  bool is_key_ = false;
};

}  // namespace holdfast::inline transport
