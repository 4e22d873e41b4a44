#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "transport/http/identity.h"
#include "transport/net/certificate.h"

namespace holdfast::inline service {

struct ServedCertificate {
  Certificate certificate;
  HttpsIdentity https;  // null for a pinned one, which browsers take only for WebTransport
};

// The operator's certificate files as they change. Its methods wait for the disk.
class CertificateFiles {
 public:
  // Throws if the files are bad.
  CertificateFiles(std::filesystem::path chain_file, std::filesystem::path key_file,
                   std::vector<std::string> hosts);

  // True if current() has changed. The files are loaded if they have changed, or if `reread`.
  // If they are bad, or would shut out students whom the old ones let in, it throws once, and the old ones
  // stay.
  bool refresh(bool reread);

  [[nodiscard]] const ServedCertificate& current() const { return current_; }

 private:
  [[nodiscard]] std::string contents() const;
  [[nodiscard]] ServedCertificate load() const;

  std::filesystem::path chain_file_;
  std::filesystem::path key_file_;
  std::vector<std::string> hosts_;  // by which browsers reach this server
  std::string last_read_;
  ServedCertificate current_;
  WallTime retry_at_ = WallTime::max();  // when files that were held back may be the better ones
};

}  // namespace holdfast::inline service
