#pragma once

#include <string>
#include <tl/expected.hpp>
#include <vector>

namespace holdfast::inline service {

struct Call {
  std::string url;
  std::vector<std::string> headers;  // whole lines
  bool post = false;
  std::string ca_file;  // if empty, the system's CAs are trusted
};

struct Reply {
  long status = 0;
  std::string body;
  std::string content_type;
};

// Blocks for at most 5 s, and never goes through a proxy. An error names the cause, and never the query.
tl::expected<Reply, std::string> fetch(const Call& call);

}  // namespace holdfast::inline service
