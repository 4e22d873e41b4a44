#include "transport/rtmp/rtmp_session.h"

#include <algorithm>

namespace holdfast::inline transport {
namespace {

using enum RtmpMessage::Type;

constexpr std::uint8_t kRtmpVersion = 3;
constexpr std::size_t kHelloBytes = 1536;
constexpr std::size_t kHandshakeBytes = 1 + (2 * kHelloBytes);
constexpr std::uint32_t kWindowBytes = 2'500'000;
constexpr std::uint32_t kOwnChunkBytes = 4096;
constexpr std::uint8_t kDynamicLimit = 2;
constexpr std::uint64_t kPing = 6;
constexpr std::uint64_t kPong = 7;
constexpr std::uint8_t kOnlyStream = 1;

template <typename Type>
Type value_at(const std::vector<AmfValue>& values, std::size_t index) {
  const Type* value = index < values.size() ? std::get_if<Type>(&values[index]) : nullptr;
  return value != nullptr ? *value : Type{};
}

RtmpSession::Target split_url(std::string_view part) {
  const auto trimmed = [](std::string_view text) {
    while (text.starts_with('/')) text.remove_prefix(1);
    while (text.ends_with('/')) text.remove_suffix(1);
    return std::string(text);
  };
  const std::size_t mark = part.find('?');
  return {trimmed(part.substr(0, mark)),
          mark == std::string_view::npos ? "" : trimmed(part.substr(mark + 1))};
}

// A program that was given no name for the stream may repeat the application's.
RtmpSession::Target join_url(AmfObject& connection, const std::string& name) {
  const RtmpSession::Target application = split_url(connection["app"]);
  const RtmpSession::Target stream = split_url(name);
  return {
      application.path == stream.path ? stream.path : split_url(application.path + '/' + stream.path).path,
      application.query + '&' + stream.query + '&' + split_url(connection["tcUrl"]).query};
}

}  // namespace

void RtmpSession::put(ByteView bytes) {
  received_ += bytes.size();
  if (!is_accepted_ && received_ > kMostBytesOfAStranger)
    throw CallError("it sends much, and does not publish");
  chunks_.put(shake_hands(bytes));
  if (!is_accepted_ || received_ - acknowledged_ <= callers_window_.value_or(kWindowBytes) / 2) return;
  acknowledged_ = received_;
  send_number(kAck, received_);
}

// Gives what follows the handshake. A hello of zeros tells the caller that no digests are used.
ByteView RtmpSession::shake_hands(ByteView bytes) {
  const std::size_t before = hello_.size();
  const std::size_t count = std::min(bytes.size(), kHandshakeBytes - before);
  append_bytes(hello_, bytes.first(count));
  if (!hello_.empty() && hello_[0] != kRtmpVersion) throw CallError("it does not speak RTMP");
  if (before <= kHelloBytes && hello_.size() > kHelloBytes) {
    replies_.assign(1 + kHelloBytes, 0);
    replies_[0] = kRtmpVersion;
    append_bytes(replies_, ByteView(hello_).subspan(1, kHelloBytes));
  }
  return bytes.subspan(count);
}

std::optional<RtmpMessage> RtmpSession::take() {
  while (is_accepted_ || !target_) {
    std::optional<RtmpMessage> message = chunks_.take();
    if (!message) break;
    BigEndianReader in(message->body);
    switch (message->type) {
      case kPicture:
      case kSound:
        if (is_accepted_) return message;
        break;
      case kAckWindow:
        callers_window_ = in.number(4);
        break;
      case kUserControl:
        if (in.number(2) == kPing) send_number(kUserControl, (kPong << 32) | in.number(4), 6);
        break;
      case kAmf3Command:
        in.bytes(1);
        [[fallthrough]];
      case kCommand:
        answer(in.rest());
        break;
      case kAggregate:
        throw CallError("it sends aggregate messages, which are not taken");
      default:
        break;
    }
  }
  return std::nullopt;
}

void RtmpSession::answer(ByteView command) {
  if (command.size() > kMostBytesOfAStranger) throw CallError("one of its commands is too long");
  const std::vector<AmfValue> values = read_amf(command);
  const auto name = value_at<std::string>(values, 0);
  const auto transaction = value_at<double>(values, 1);
  if (name == "play") throw CallError("nobody can watch through this port");
  if (name == "connect") {
    connection_ = value_at<AmfObject>(values, 2);
    answer_connect(transaction);
  } else if (name == "createStream") {
    send_command({"_result", transaction, {}, double{kOnlyStream}});
  } else if (name == "publish" && !target_) {
    target_ = join_url(connection_, value_at<std::string>(values, 3));
  } else if (is_accepted_ && (name == "FCUnpublish" || name == "deleteStream" || name == "closeStream")) {
    has_said_goodbye_ = true;
  }
}

void RtmpSession::answer_connect(const AmfValue& transaction) {
  send_number(kAckWindow, kWindowBytes);
  send_number(kBandwidth, (std::uint64_t{kWindowBytes} << 8) | kDynamicLimit, 5);
  send_number(kChunkSize, kOwnChunkBytes);
  send_command(
      {"_result", transaction, AmfObject{{"fmsVer", "FMS/3,0,1,123"}},
       AmfObject{
           {"level", "status"}, {"code", "NetConnection.Connect.Success"}, {"description", "connected"}}});
}

void RtmpSession::accept() {
  is_accepted_ = true;
  send_number(kUserControl, kOnlyStream, 6);  // the stream begins
  send_status("status", "NetStream.Publish.Start", "publishing");
}

void RtmpSession::refuse(const std::string& cause) {
  if (hello_.size() == kHandshakeBytes) send_status("error", "NetStream.Publish.Denied", cause);
}

void RtmpSession::send_number(RtmpMessage::Type type, std::uint64_t value, std::size_t size) {
  RtmpMessage message{type};
  append_big_endian(message.body, value, size);
  append_rtmp_message(replies_, message);
}

void RtmpSession::send_command(const std::vector<AmfValue>& values, std::uint8_t stream) {
  append_rtmp_message(replies_, {kCommand, write_amf(values)}, stream);
}

void RtmpSession::send_status(const std::string& level, const std::string& code,
                              const std::string& description) {
  send_command(
      {"onStatus", 0.0, {}, AmfObject{{"level", level}, {"code", code}, {"description", description}}},
      kOnlyStream);
}

}  // namespace holdfast::inline transport
