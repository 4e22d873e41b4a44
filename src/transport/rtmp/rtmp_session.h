#pragma once

#include "transport/rtmp/amf.h"
#include "transport/rtmp/rtmp_chunks.h"

namespace holdfast::inline transport {

// A server's end of one publisher's connection. It does no I/O, and throws CallError.
class RtmpSession {
 public:
  // Until it is accepted. Also the most for any one command.
  static constexpr std::size_t kMostBytesOfAStranger = 64 << 10;

  // The URL that it publishes to. Programs part that into an application and a stream as they please.
  struct Target {
    std::string path;
    std::string query;
  };

  void put(ByteView bytes);
  // The next picture or sound. Once there is a target(), nothing more is read until accept().
  std::optional<RtmpMessage> take();
  // What is to be sent to the caller.
  Bytes take_replies() { return std::exchange(replies_, {}); }

  [[nodiscard]] const std::optional<Target>& target() const { return target_; }
  [[nodiscard]] bool has_said_goodbye() const { return has_said_goodbye_; }
  void accept();
  void refuse(const std::string& cause);

 private:
  ByteView shake_hands(ByteView bytes);
  void answer(ByteView command);
  void answer_connect(const AmfValue& transaction);
  void send_number(RtmpMessage::Type type, std::uint64_t value, std::size_t size = 4);
  void send_command(const std::vector<AmfValue>& values, std::uint8_t stream = 0);
  void send_status(const std::string& level, const std::string& code, const std::string& description);

  Bytes hello_;
  RtmpChunkReader chunks_;
  Bytes replies_;
  std::uint64_t received_ = 0;
  std::uint64_t acknowledged_ = 0;
  std::optional<std::uint32_t> callers_window_;
  AmfObject connection_;
  std::optional<Target> target_;
  bool is_accepted_ = false;
  bool has_said_goodbye_ = false;
};

}  // namespace holdfast::inline transport
