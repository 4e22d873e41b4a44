#pragma once

#include <memory>
#include <string>

#include "control/bulletin/bulletin.h"
#include "core/base/time.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

struct PostLimits {
  Duration patience = 3s;
  std::size_t answer_bytes = kMaxBulletinBytes;
};

// Posts to one control host as a host of its campus, and keeps the connection. It does without libcurl, which
// would load twenty more libraries into every relay.
class Poster {
 public:
  struct Answer {
    unsigned status = 0;
    std::string body;
    std::uint64_t time_ms = 0;  // the campus's, if it says
    bool is_stale = false;      // that control host cannot read its database
    bool wants_a_keeper = false;
    std::string lent_secret;
    std::uint64_t forum_news = 0;
  };

  // `address` is HOST:PORT. Beyond loopback the server must have the certificate that follows from the admin
  // token.
  Poster(const std::string& address, const ServerSettings& settings);
  ~Poster();

  // Blocks, and throws std::runtime_error with the cause.
  Answer post(const std::string& path, std::string body, const PostLimits& limits = {});

 private:
  struct Line;

  std::unique_ptr<Line> line_;
};

}  // namespace holdfast::inline service
