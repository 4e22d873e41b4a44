#pragma once

#include <sys/types.h>

#include "service/fetch/http_client.h"
#include "service/settings/pool_settings.h"
#include "transport/srt/srt_url.h"

namespace holdfast::inline service {

// What MediaMTX asks before it lets anyone do anything.
struct GatewayRequest {
  std::string action;
  std::string path;
  std::string credential;  // a password, a bearer token, or the query's `key`
  Address caller;
};
// Its fields are empty if it is malformed.
GatewayRequest read_gateway_request(std::string_view json);

// One run of MediaMTX, which ends with this object, or with the thread that made it.
class MediaMtx {
 public:
  struct Publisher {
    std::string path;
    std::string id;
    Address caller;
    std::string fault;                 // empty unless its codecs cannot be read back
    std::uint64_t received_bytes = 0;  // with its reports, which a still screen sends too
  };

  // It puts every request to the HTTP server at `warden`, and this object's own come with `password`. Returns
  // once it listens, or throws with one line that names the cause.
  MediaMtx(const IngestSettings& settings, const Address& warden, std::string password);
  ~MediaMtx();
  MediaMtx(const MediaMtx&) = delete;
  MediaMtx& operator=(const MediaMtx&) = delete;

  bool has_ended();
  // Nothing if it does not answer.
  std::optional<std::vector<Publisher>> publishers();
  void hang_up_on(const Publisher& publisher);
  [[nodiscard]] SrtUrl url_to_read(const Publisher& publisher) const;

 private:
  tl::expected<Reply, std::string> ask(const std::string& path, bool is_post);
  void stop();

  std::string password_;
  Address api_;
  Address srt_;
  HttpClient client_;
  pid_t pid_ = 0;
};

}  // namespace holdfast::inline service
