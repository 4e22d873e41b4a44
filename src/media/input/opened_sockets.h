#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"

namespace holdfast::inline media {

// The sockets that this process has opened since the object was made. FFmpeg does not give out its own, and
// has no option for these settings. They do no harm to a socket that another thread has opened meanwhile.
class OpenedSockets {
 public:
  OpenedSockets();

  // Makes each TCP connection fail once its other host has not answered for `limit`. False if there is none.
  [[nodiscard]] bool keep_alive(Duration limit) const;
  // Of an RTSP server that names no ports, FFmpeg takes media from any port, but RTCP only from port 1. This
  // lets RTCP come from any port too, and still from no other host.
  void hear_rtcp_from_any_port() const;
  // Leaves out all that are opened from now on.
  void close_list();
  // A number that changes whenever one of its UDP sockets has been read, or zero if there is none.
  [[nodiscard]] std::int64_t last_datagram() const;

 private:
  [[nodiscard]] std::vector<int> with_protocol(int protocol) const;

  std::map<std::string, int> older_;
  std::optional<std::map<std::string, int>> listed_;
  std::vector<int> listed_udp_;
};

}  // namespace holdfast::inline media
