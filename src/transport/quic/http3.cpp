#include "transport/quic/http3.h"

#include <nghttp3/nghttp3.h>

#include <array>
#include <initializer_list>
#include <utility>
#include <vector>

#include "core/base/invariant.h"
#include "transport/net/gnutls_support.h"
#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr std::uint64_t kControlStreamType = 0x00;
constexpr std::uint64_t kDataFrame = 0x00;
constexpr std::uint64_t kHeadersFrame = 0x01;
constexpr std::uint64_t kSettingsFrame = 0x04;
constexpr std::uint64_t kCloseSessionCapsule = 0x2843;
constexpr std::uint64_t kDatagramSetting = 0x33;
constexpr std::uint64_t kDraftDatagramSetting = 0xffd277;

// Each browser looks for the code points of another draft. All are set to 1. That of draft 15 is left out,
// because it promises RESET_STREAM_AT, which ngtcp2 0.12 cannot offer.
constexpr std::array<std::uint64_t, 6> kEnabledSettings = {
    0x08,  // extended CONNECT
    kDatagramSetting,
    kDraftDatagramSetting,
    0x2b603742,  // WebTransport, as Chromium and Firefox know it
    0xc671706a,  // the most sessions, in drafts 7 to 12, for Safari
    0x14e9cd29,  // the same, in drafts 13 and 14
};

using Field = std::pair<std::string_view, std::string_view>;

void append_frame(Bytes& bytes, std::uint64_t type, const Bytes& payload) {
  append_varint(bytes, type);
  append_varint(bytes, payload.size());
  bytes.insert(bytes.end(), payload.begin(), payload.end());
}

Bytes headers_frame(std::initializer_list<Field> fields) {
  std::vector<nghttp3_nv> pairs;
  for (const auto& [name, value] : fields) {
    pairs.push_back({as_datum(name).data, as_datum(value).data, name.size(), value.size(), 0});
  }
  const nghttp3_mem* memory = nghttp3_mem_default();
  nghttp3_qpack_encoder* encoder = nullptr;
  std::array<nghttp3_buf, 3> parts{};
  auto& [prefix, lines, table_updates] = parts;
  invariant(nghttp3_qpack_encoder_new(&encoder, 0, memory) == 0 &&
                nghttp3_qpack_encoder_encode(encoder, &prefix, &lines, &table_updates, 0, pairs.data(),
                                             pairs.size()) == 0,
            "headers encode");
  Bytes block(prefix.pos, prefix.last);
  block.insert(block.end(), lines.pos, lines.last);
  for (nghttp3_buf& part : parts) nghttp3_buf_free(&part, memory);
  nghttp3_qpack_encoder_del(encoder);
  Bytes frame;
  append_frame(frame, kHeadersFrame, block);
  return frame;
}

std::string take_text(nghttp3_rcbuf* shared) {
  const nghttp3_vec bytes = nghttp3_rcbuf_get_buf(shared);
  std::string text(bytes.base, bytes.base + bytes.len);
  nghttp3_rcbuf_decref(shared);
  return text;
}

void keep_field(Headers& headers, const nghttp3_qpack_nv& field) {
  const std::string name = take_text(field.name);
  const std::string value = take_text(field.value);
  if (name == ":method") headers.method = value;
  if (name == ":protocol") headers.protocol = value;
  if (name == ":path") headers.path = value;
  if (name == ":status") headers.status = value;
  if (name == "origin") headers.origin = value;
}

// No dynamic table is offered, so a block stands alone.
std::optional<Headers> decode_headers(ByteView block) {
  nghttp3_qpack_decoder* new_decoder = nullptr;
  nghttp3_qpack_stream_context* new_context = nullptr;
  invariant(nghttp3_qpack_decoder_new(&new_decoder, 0, 0, nghttp3_mem_default()) == 0 &&
                nghttp3_qpack_stream_context_new(&new_context, 0, nghttp3_mem_default()) == 0,
            "a QPACK decoder is made");
  const Owned<nghttp3_qpack_decoder*, nghttp3_qpack_decoder_del> decoder(new_decoder);
  const Owned<nghttp3_qpack_stream_context*, nghttp3_qpack_stream_context_del> context(new_context);
  Headers headers;
  while (true) {
    nghttp3_qpack_nv field{};
    std::uint8_t flags = 0;
    const nghttp3_ssize used = nghttp3_qpack_decoder_read_request(decoder.get(), context.get(), &field,
                                                                  &flags, block.data(), block.size(), 1);
    if (used < 0) return std::nullopt;
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_FINAL) != 0) return headers;
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_EMIT) == 0) return std::nullopt;
    keep_field(headers, field);
    block = block.subspan(used);
  }
}

// Frames and capsules alike are a type, a length and a payload.
struct Record {
  std::uint64_t type = 0;
  ByteView payload;
};

// Nothing, with `bytes` left as it was, until one is whole.
std::optional<Record> take_record(ByteView& bytes) {
  ByteView rest = bytes;
  const auto type = take_varint(rest);
  const auto size = type ? take_varint(rest) : std::nullopt;
  if (!type || !size || *size > rest.size()) return std::nullopt;
  bytes = rest.subspan(*size);
  return Record{.type = *type, .payload = rest.first(*size)};
}

// Adds `piece` to `waiting`, and takes each whole record out of that. False if `accept` refuses one, or if
// one is too long.
template <typename Accept>
bool read_records(Bytes& waiting, ByteView piece, Accept accept) {
  waiting.insert(waiting.end(), piece.begin(), piece.end());
  ByteView rest = waiting;
  while (const auto record = take_record(rest)) {
    if (record->payload.size() > kMaxHeaderBytes || !accept(*record)) return false;
  }
  waiting = Bytes(rest.begin(), rest.end());
  rest = waiting;
  take_varint(rest);
  return take_varint(rest).value_or(0) <= kMaxHeaderBytes;
}

}  // namespace

StreamOpening read_stream_opening(ByteView bytes) {
  using enum StreamOpening;
  std::optional<Record> frame = take_varint(bytes) == kControlStreamType ? take_record(bytes) : std::nullopt;
  if (!frame) return kNoSettingsYet;
  if (frame->type != kSettingsFrame) return kMalformed;
  bool datagrams = false;
  while (!frame->payload.empty()) {
    const auto setting = take_varint(frame->payload);
    const auto value = take_varint(frame->payload);
    if (!setting || !value || (*setting == kDatagramSetting && *value > 1)) return kMalformed;
    datagrams |= (*setting == kDatagramSetting || *setting == kDraftDatagramSetting) && *value == 1;
  }
  return datagrams ? kSettingsWithDatagrams : kSettingsWithoutDatagrams;
}

bool asks_for_webtransport(const Headers& request) {
  return request.method == "CONNECT" &&
         (request.protocol == "webtransport" || request.protocol == "webtransport-h3");
}

Bytes control_stream_opening() {
  Bytes settings;
  for (const std::uint64_t setting : kEnabledSettings) {
    append_varint(settings, setting);
    append_varint(settings, 1);
  }
  Bytes opening;
  append_varint(opening, kControlStreamType);
  append_frame(opening, kSettingsFrame, settings);
  return opening;
}

Bytes connect_request(std::string_view authority, std::string_view path) {
  return headers_frame({{":method", "CONNECT"},
                        {":protocol", "webtransport"},
                        {":scheme", "https"},
                        {":authority", authority},
                        {":path", path},
                        {"sec-webtransport-http3-draft02", "1"}});
}

Bytes connect_response(int status) {
  return headers_frame({{":status", std::to_string(status)}});
}

bool SessionStreamReader::read(ByteView piece) {
  return read_records(frames_, piece,
                      [this](const Record& frame) { return on_frame(frame.type, frame.payload); });
}

bool SessionStreamReader::on_frame(std::uint64_t type, ByteView payload) {
  if (type == kHeadersFrame && !std::exchange(has_headers_, true)) {
    headers_ = decode_headers(payload);
    return headers_.has_value();
  }
  if (type == kDataFrame) {
    return has_headers_ && read_records(capsules_, payload, [this](const Record& capsule) {
             closed_ |= capsule.type == kCloseSessionCapsule;
             return true;
           });
  }
  // Browsers send reserved frames, to see that they are skipped.
  return type != kSettingsFrame;
}

std::optional<Headers> SessionStreamReader::take() {
  return std::exchange(headers_, std::nullopt);
}

}  // namespace holdfast::inline transport::quic
