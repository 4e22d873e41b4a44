#pragma once

#include <string>
#include <vector>

#include "service/fetch/http_client.h"

namespace holdfast::inline service {

struct CaptionPost {
  std::string text;
  std::string key;
  std::string after;    // the id of the post before, if any
  std::string lecture;  // the only one that may show it, if that is known
};

// Posts captions to relays, one at a time.
class CaptionCaller {
 public:
  static constexpr Duration kPatienceWithRelay = 2s;
  static constexpr Duration kPatienceWithLine = 30s;

  struct Outcome {
    long status = 0;  // zero if no relay answered
    std::string cause;
    std::string id;
    std::vector<std::string> relays;  // the URLs of some, its own last
    std::string lecture;              // the last that has begun

    // No repeat would change it.
    [[nodiscard]] bool is_final() const {
      return status == 200 || status == 400 || status == 409 || status == 413;
    }
  };

  CaptionCaller(std::string token, std::string ca_file)
      : token_(std::move(token)), ca_file_(std::move(ca_file)) {}

  Outcome post(const std::string& url, const CaptionPost& post, Duration timeout = kPatienceWithRelay);

 private:
  std::string token_;
  std::string ca_file_;
  HttpClient client_;
};

}  // namespace holdfast::inline service
