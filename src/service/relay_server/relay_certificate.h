#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "service/settings/settings.h"
#include "transport/net/certificate.h"

namespace holdfast::inline service {

// What a relay shows to viewers: the operator's files as they change, or else pinned certificates in turn.
class RelayCertificate {
 public:
  // Throws if the files are bad.
  RelayCertificate(const RelaySettings& settings, WallTime now);

  // True if current() has changed. Files are loaded if they have changed, or if `reread`.
  // If they are bad or `install` throws, it throws once, and the old certificate stays.
  bool refresh(WallTime now, bool reread, const std::function<void(const Certificate&)>& install);

  [[nodiscard]] const Certificate& current() const { return rotation_ ? rotation_->current() : loaded_; }
  // None for files, which a CA vouches for.
  [[nodiscard]] std::vector<CertificateHash> pins() const;

 private:
  [[nodiscard]] std::string contents() const;

  std::filesystem::path chain_file_;
  std::filesystem::path key_file_;
  std::string last_read_;
  Certificate loaded_;
  std::optional<CertificateRotation> rotation_;
};

}  // namespace holdfast::inline service
