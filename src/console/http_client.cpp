#include "console/http_client.h"

#include <curl/curl.h>

#include <array>
#include <memory>

namespace holdfast {
namespace {

constexpr long kTimeoutMs = 5000;
constexpr std::size_t kMaxBodyBytes = std::size_t{16} << 20;

std::size_t append(const char* data, std::size_t /*one*/, std::size_t size, std::string* body) {
  if (body->size() + size > kMaxBodyBytes) return 0;
  body->append(data, size);
  return size;
}

}  // namespace

tl::expected<Reply, std::string> fetch(const Call& call) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owner(curl_easy_init(), &curl_easy_cleanup);
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, &curl_slist_free_all);
  for (const std::string& line : call.headers)
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  Reply reply;
  std::array<char, CURL_ERROR_SIZE> cause{};
  CURL* curl = owner.get();
  curl_easy_setopt(curl, CURLOPT_URL, call.url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, kTimeoutMs);
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, cause.data());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, &append);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &reply.body);
  if (call.post) curl_easy_setopt(curl, CURLOPT_POSTFIELDS, "");
  if (!call.ca_file.empty()) curl_easy_setopt(curl, CURLOPT_CAINFO, call.ca_file.c_str());
  if (const CURLcode result = curl_easy_perform(curl); result != CURLE_OK) {
    return tl::unexpected<std::string>(cause[0] != '\0' ? cause.data() : curl_easy_strerror(result));
  }
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &reply.status);
  return reply;
}

}  // namespace holdfast
