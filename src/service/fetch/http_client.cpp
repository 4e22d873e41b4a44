#include "service/fetch/http_client.h"

#include <curl/curl.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <mutex>

#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMaxBodyBytes = std::size_t{16} << 20;
constexpr std::size_t kBytesOfProgress = 8 << 10;

// libcurl would parse the system's CAs for each call, which takes 60 ms, and far longer on many threads at
// once. It would also go on trusting them beside `ca_file`.
CURLcode trust(CURL* /*curl*/, SSL_CTX* context, const std::string* ca_file) {
  using Store = std::unique_ptr<X509_STORE, decltype([](X509_STORE* store) { X509_STORE_free(store); })>;
  static std::mutex mutex;
  static std::map<std::string, Store> stores;
  const std::string file = ca_file->empty() ? curl_version_info(CURLVERSION_NOW)->cainfo : *ca_file;
  const std::lock_guard lock(mutex);
  if (!stores.contains(file)) {
    Store store(X509_STORE_new());
    if (X509_STORE_load_file(store.get(), file.c_str()) != 1) return CURLE_SSL_CACERT_BADFILE;
    X509_STORE_set_flags(store.get(), X509_V_FLAG_PARTIAL_CHAIN);
    stores[file] = std::move(store);
  }
  SSL_CTX_set1_verify_cert_store(context, stores[file].get());
  return CURLE_OK;
}

// The clock's range ends in 2262, and some certificates' in 9999.
WallTime to_wall_time(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return std::chrono::system_clock::from_time_t(
      std::clamp<time_t>(timegm(&parts), 0, std::chrono::system_clock::to_time_t(WallTime::max())));
}

struct ReplyWatch {
  CURL* curl;
  Reply* reply;
  Duration timeout;
  Instant began_at = monotonic_now();
  std::size_t renewed_at_bytes = 0;
};

// A long answer over a thin link gets its time anew for as long as it keeps coming.
std::size_t append(const char* data, std::size_t /*one*/, std::size_t size, ReplyWatch* watch) {
  std::string& body = watch->reply->body;
  if (body.size() + size > kMaxBodyBytes) return 0;
  curl_off_t length = 0;
  if (body.empty() && curl_easy_getinfo(watch->curl, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length) == CURLE_OK)
    body.reserve(std::clamp<curl_off_t>(length, 0, kMaxBodyBytes));
  body.append(data, size);
  if (body.size() >= watch->renewed_at_bytes + kBytesOfProgress) {
    watch->renewed_at_bytes = body.size();
    const Duration so_far = monotonic_now() - watch->began_at;
    curl_easy_setopt(watch->curl, CURLOPT_TIMEOUT_MS, long{(so_far + watch->timeout) / 1ms});
  }
  return size;
}

// libcurl shows a connection's TLS only while the call lasts.
std::size_t note_certificate(const char* /*line*/, std::size_t /*one*/, std::size_t size, ReplyWatch* watch) {
  const curl_tlssessioninfo* tls = nullptr;
  curl_easy_getinfo(watch->curl, CURLINFO_TLS_SSL_PTR, &tls);
  if (watch->reply->certificate || tls == nullptr || tls->internals == nullptr) return size;
  const X509* leaf = SSL_get0_peer_certificate(static_cast<const SSL*>(tls->internals));
  PeerCertificate certificate;
  if (leaf != nullptr && X509_digest(leaf, EVP_sha256(), certificate.hash.data(), nullptr) == 1) {
    certificate.starts = to_wall_time(X509_get0_notBefore(leaf));
    certificate.expires = to_wall_time(X509_get0_notAfter(leaf));
    watch->reply->certificate = certificate;
  }
  return size;
}

using Lines = std::unique_ptr<curl_slist, decltype([](curl_slist* lines) { curl_slist_free_all(lines); })>;

// One call on a handle, whose options point into it.
class Transfer {
 public:
  Transfer(CURL* curl, Call call);
  ~Transfer() { curl_easy_reset(watch_.curl); }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  tl::expected<Reply, std::string> finish(CURLcode result);

 private:
  Call call_;
  Lines headers_;
  Lines route_;
  Reply reply_;
  std::array<char, CURL_ERROR_SIZE> cause_{};
  ReplyWatch watch_;
};

Transfer::Transfer(CURL* curl, Call call) : call_(std::move(call)), watch_{curl, &reply_, call_.timeout} {
  for (const std::string& line : call_.headers)
    headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
  if (call_.address)
    route_.reset(curl_slist_append(nullptr, format_address(*call_.address).insert(0, "::").c_str()));
  curl_easy_setopt(curl, CURLOPT_URL, call_.url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, long{call_.timeout / 1ms});
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, cause_.data());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, &append);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &watch_);
  curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, &note_certificate);
  curl_easy_setopt(curl, CURLOPT_HEADERDATA, &watch_);
  curl_easy_setopt(curl, CURLOPT_CONNECT_TO, route_.get());
  if (call_.follows_redirects) {
    curl_easy_setopt(curl, CURLOPT_FOLLOWLOCATION, 1L);
    curl_easy_setopt(curl, CURLOPT_MAXREDIRS, 5L);
    curl_easy_setopt(curl, CURLOPT_REDIR_PROTOCOLS_STR,
                     call_.url.starts_with("http:") ? "http,https" : "https");
  }
  if (call_.post) {
    curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE, std::ssize(call_.body));
    curl_easy_setopt(curl, CURLOPT_POSTFIELDS, call_.body.data());
  }
  curl_easy_setopt(curl, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  if (call_.key_pin.empty()) {
    curl_easy_setopt(curl, CURLOPT_SSL_CTX_FUNCTION, &trust);
    curl_easy_setopt(curl, CURLOPT_SSL_CTX_DATA, &call_.ca_file);
  } else {
    curl_easy_setopt(curl, CURLOPT_PINNEDPUBLICKEY, ("sha256//" + call_.key_pin).c_str());
    curl_easy_setopt(curl, CURLOPT_SSL_VERIFYPEER, 0L);
    curl_easy_setopt(curl, CURLOPT_SSL_VERIFYHOST, 0L);
  }
}

tl::expected<Reply, std::string> Transfer::finish(CURLcode result) {
  if (result == CURLE_SSL_PINNEDPUBKEYNOTMATCH) return tl::unexpected<std::string>(kOtherKey);
  if (result != CURLE_OK)
    return tl::unexpected<std::string>(cause_[0] != '\0' ? cause_.data() : curl_easy_strerror(result));
  curl_easy_getinfo(watch_.curl, CURLINFO_RESPONSE_CODE, &reply_.status);
  const char* type = nullptr;
  curl_easy_getinfo(watch_.curl, CURLINFO_CONTENT_TYPE, &type);
  if (type != nullptr) reply_.content_type = type;
  return std::move(reply_);
}

}  // namespace

HttpClient::HttpClient() : curl_(curl_easy_init(), &curl_easy_cleanup) {}

tl::expected<Reply, std::string> HttpClient::fetch(const Call& call) {
  Transfer transfer(curl_.get(), call);
  return transfer.finish(curl_easy_perform(curl_.get()));
}

struct HttpCalls::Running {
  Running(Call call, Sequel then) : transfer(curl.get(), std::move(call)), sequel(std::move(then)) {}

  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl{curl_easy_init(), &curl_easy_cleanup};
  Transfer transfer;
  Sequel sequel;
};

HttpCalls::HttpCalls(std::size_t connections)
    : multi_(curl_multi_init(), [](CURLM* multi) { curl_multi_cleanup(multi); }) {
  curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, static_cast<long>(connections));
}

HttpCalls::~HttpCalls() {
  for (const auto& [curl, call] : running_) curl_multi_remove_handle(multi_.get(), curl);
}

void HttpCalls::start(Call call, Sequel sequel) {
  auto running = std::make_unique<Running>(std::move(call), std::move(sequel));
  CURL* curl = running->curl.get();
  running_.emplace(curl, std::move(running));
  curl_multi_add_handle(multi_.get(), curl);
}

void HttpCalls::run(Duration patience) {
  int left = 0;
  curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(patience / 1ms), nullptr);
  curl_multi_perform(multi_.get(), &left);
  while (const CURLMsg* done = curl_multi_info_read(multi_.get(), &left)) {
    const auto call = std::move(running_.extract(done->easy_handle).mapped());
    auto outcome = call->transfer.finish(done->data.result);
    curl_multi_remove_handle(multi_.get(), call->curl.get());
    call->sequel(std::move(outcome));
  }
}

}  // namespace holdfast::inline service
