#include "transport/http/file_response.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <zlib.h>

#include <array>
#include <charconv>
#include <optional>

#include "transport/net/descriptor.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kMostPackedFiles = 1024;

struct ByteRange {
  std::uint64_t from = 0;
  std::uint64_t until = 0;
};

// Nothing for any other form than one range of bytes, which a server may pass over (RFC 9110, section 14.2).
std::optional<ByteRange> read_range(std::string_view text, std::uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const std::size_t dash = text.find('-');
  if (!text.starts_with(kUnit) || dash == std::string_view::npos) return std::nullopt;
  const auto number = [](std::string_view digits) {
    std::uint64_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    return error == std::errc() && end == digits.end() ? std::optional(value) : std::nullopt;
  };
  const auto first = number(text.substr(kUnit.size(), dash - kUnit.size()));
  const auto last = number(text.substr(dash + 1));
  if (dash == kUnit.size() && last) return ByteRange{size - std::min(*last, size), size};
  if (!first || (last ? *last < *first : dash + 1 < text.size())) return std::nullopt;
  return ByteRange{*first, last && *last < size ? *last + 1 : size};
}

std::string gzip(std::string text) {
  constexpr int kWithGzipHeader = 16 + MAX_WBITS;
  z_stream stream{};
  if (deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, kWithGzipHeader, MAX_MEM_LEVEL,
                   Z_DEFAULT_STRATEGY) != Z_OK)
    throw std::bad_alloc();
  std::string packed(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = static_cast<uInt>(packed.size());
  deflate(&stream, Z_FINISH);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

// It is read in pieces, so that a thousand slow downloads cost little memory, and a bad sector fails only its
// own.
struct Download {
  Download(int opened, std::function<void()> tell) : file(opened), on_failure(std::move(tell)) {}

  std::string_view read() {
    // With what TLS adds, the kernel still takes it as one packet.
    thread_local std::array<char, 63 << 10> piece;
    const auto got = ::pread(file.get(), piece.data(), piece.size(), static_cast<off_t>(offset));
    if (got <= 0) on_failure();
    offset += std::max<ssize_t>(got, 0);
    return {piece.data(), static_cast<std::size_t>(std::max<ssize_t>(got, 0))};
  }

  Descriptor file;
  std::function<void()> on_failure;
  std::uint64_t offset = 0;
};

}  // namespace

HttpResponse FileResponder::respond(const std::filesystem::path& path, const std::string& type,
                                    const HttpRequest& request, const std::function<void()>& on_failure) {
  const int file = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) {
    if (errno == EIO) on_failure();
    return {.status = 404, .body = "not found\n"};
  }
  const auto download = std::make_shared<Download>(file, on_failure);
  struct stat status{};
  check_system(::fstat(file, &status), path);
  const auto size = static_cast<std::uint64_t>(status.st_size);
  const bool is_text = !type.starts_with("video") && !type.starts_with("image");
  const bool is_packed = is_text && request.accepts_gzip() && request.header("range").empty();
  const std::string tag = '"' + std::to_string(size) + '-' + std::to_string(status.st_mtim.tv_sec) + '-' +
                          std::to_string(status.st_mtim.tv_nsec) + (is_packed ? "-gzip\"" : "\"");
  HttpResponse response{.content_type = type, .headers = {{"ETag", tag}, {"Accept-Ranges", "bytes"}}};
  if (is_text) response.headers.emplace("Vary", "Accept-Encoding");
  if (request.already_has(tag)) {
    response.status = 304;
  } else if (is_packed) {
    if (packed_.size() > kMostPackedFiles) packed_.clear();
    Packed& packed = packed_[path];
    if (packed.tag != tag) {
      std::string text;
      for (std::string_view piece; text.size() < size && !(piece = download->read()).empty();) text += piece;
      if (text.size() < size) return {.status = 500, .body = "it cannot be read\n"};
      packed = {tag, gzip(std::move(text))};
    }
    response.headers.emplace("Content-Encoding", "gzip");
    response.body = packed.bytes;
  } else {
    const bool is_same_file = request.header("if-range").empty() || request.header("if-range") == tag;
    const std::optional<ByteRange> range =
        is_same_file ? read_range(request.header("range"), size) : std::nullopt;
    const auto [from, until] = range.value_or(ByteRange{0, size});
    if (range) {
      response.status = from < until ? 206 : 416;
      const std::string part = from < until ? std::to_string(from) + '-' + std::to_string(until - 1) : "*";
      response.headers.emplace("Content-Range", "bytes " + part + '/' + std::to_string(size));
    }
    download->offset = from;
    response.rest_size = until - std::min(from, until);
    response.read_rest = [download] { return download->read(); };
  }
  return response;
}

}  // namespace holdfast::inline transport
