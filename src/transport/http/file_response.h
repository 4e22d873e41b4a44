#pragma once

#include <filesystem>

#include "transport/http/message.h"

namespace holdfast::inline transport {

// Answers with files on disk that are replaced, and never changed. It follows If-None-Match and a single
// Range, and packs text. For one thread at a time.
class FileResponder {
 public:
  // Status 404 if there is none. `on_failure` is called if the disk cannot read it, also much later.
  HttpResponse respond(const std::filesystem::path& path, const std::string& type, const HttpRequest& request,
                       const std::function<void()>& on_failure);

 private:
  struct Packed {
    std::string tag;
    std::string bytes;
  };

  // A class asks for the same playlist between two of its changes.
  std::map<std::filesystem::path, Packed> packed_;
};

}  // namespace holdfast::inline transport
