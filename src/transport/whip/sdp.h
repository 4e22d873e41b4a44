#pragma once

#include <optional>
#include <span>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "transport/net/addresses.h"
#include "transport/net/certificate.h"

namespace holdfast::inline transport {

// One track of an offer, with the codec that is chosen for it.
struct OfferedTrack {
  std::string kind;
  std::string protocol;
  std::string mid;
  std::string format;                        // as the offer numbers it
  std::optional<std::uint8_t> payload_type;  // nothing if the track is declined
  std::string codec;
  std::string parameters;
  bool is_h265 = false;
  std::uint8_t count_extension = 0;  // the header extension that numbers the packets of all tracks, if any
};

// What a caller proposes to send, by RFC 9725.
struct WhipOffer {
  std::vector<OfferedTrack> tracks;
  std::string fingerprint;  // of its certificate: the hash's name, a space, and its bytes
  bool awaits_handshake = false;

  // The one that is taken, if any. `kind` is "video" or "audio".
  [[nodiscard]] const OfferedTrack* find(std::string_view kind) const;
};

// The error says what the offer lacks, and quotes none of it.
tl::expected<WhipOffer, std::string> read_offer(std::string_view sdp);

// How a caller reaches this end, and knows it.
struct WhipEndpoint {
  std::string user;
  std::string password;
  CertificateHash certificate{};
  std::vector<HostPort> places;
};

std::string write_answer(const WhipOffer& offer, const WhipEndpoint& own);

}  // namespace holdfast::inline transport
