#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "service/server/certificate_files.h"
#include "service/server/side_thread.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

// What a relay shows to viewers: the operator's files as they change, or else pinned certificates in turn.
// It belongs to the loop's thread, and only its constructor waits for the disk.
class RelayCertificate {
 public:
  // Throws if the files are bad. `on_change` is called on the loop.
  RelayCertificate(const RelaySettings& settings, EventLoop& loop, WallTime now,
                   std::function<void()> on_change);

  // Call it now and then.
  void advance(WallTime now);
  // Loads the files again, even if they seem the same.
  void reread();

  [[nodiscard]] const ServedCertificate& current() const { return current_; }
  // None for files, which a CA vouches for.
  [[nodiscard]] std::vector<CertificateHash> pins() const;
  // As of the last advance(). Any thread may ask.
  [[nodiscard]] bool has_lapsed() const { return has_lapsed_; }

 private:
  SideThread::Job watch(CertificateFiles files);

  std::function<void()> on_change_;
  ServedCertificate current_;
  std::atomic<bool> has_lapsed_ = false;
  std::optional<CertificateRotation> rotation_;
  std::optional<SideThread> watcher_;
};

}  // namespace holdfast::inline service
