#pragma once

#include <optional>
#include <string>

#include "core/base/address.h"
#include "core/base/bytes.h"

namespace holdfast::inline transport {

// A caller's test of a path to this end, by RFC 8445 and RFC 8489. It points into its datagram.
class IceCheck {
 public:
  static std::optional<IceCheck> read(ByteView datagram);

  // The name that this end gave itself in its answer.
  [[nodiscard]] const std::string& user() const { return user_; }
  // Nothing unless it is signed with `password`.
  [[nodiscard]] std::optional<Bytes> answer(std::string_view password, const Address& caller) const;

 private:
  std::string user_;
  ByteView signed_part_;
  ByteView signature_;
};

}  // namespace holdfast::inline transport
