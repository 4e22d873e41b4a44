#pragma once

#include "service/access/public_keys.h"
#include "service/server/side_thread.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// The learning platform's public keys, fetched on a thread of their own. While the platform does not answer,
// the last ones stay.
class PlatformKeys {
 public:
  struct Fetched {
    std::vector<PublicKey> keys;
    Instant asked_at = kLongAgo;
    bool has_failed = false;
  };

  PlatformKeys(EventLoop& loop, const std::string& url);

  [[nodiscard]] Fetched newest() const { return newest_->get(); }
  // Anyone can send a token of an unknown key, so this does nothing if it was done just now.
  void fetch_again(Instant now);

 private:
  std::shared_ptr<Snapshot<Fetched>> newest_ = std::make_shared<Snapshot<Fetched>>();
  Instant asked_at_ = kLongAgo;
  SideThread fetcher_;
};

}  // namespace holdfast::inline service
