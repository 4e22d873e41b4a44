#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "transport/srt/call_kind.h"
#include "transport/srt/srt_url.h"

namespace holdfast::inline transport {

class SrtSocket;

inline constexpr std::size_t kLargestSrtMessage = 1456;

// The error of a call to a gateway that has no such stream, or none yet.
inline constexpr const char* kSrtCallRefused = "the server refuses the call";

// Sets the options of the URL. Returns the name of one that is refused.
std::optional<std::string> configure_receiver(const SrtSocket& socket, const SrtUrl& url);

// One presenter's bytes. FFmpeg's own SRT tells neither of loss nor of what has arrived.
class SrtCall {
 public:
  using Tell = std::function<void(const std::string&)>;

  // Calls a sender that listens.
  static tl::expected<std::unique_ptr<SrtCall>, std::string> dial(const SrtUrl& url, Tell tell,
                                                                  const std::stop_token& stop);

  SrtCall(std::shared_ptr<SrtSocket> socket, const Address& peer, Tell tell, const CallKind& kind = {});
  virtual ~SrtCall() = default;

  // Returns how many bytes it read, which is 0 if none came in 50 ms, or nothing once the call is over.
  virtual std::optional<std::size_t> read(std::span<std::uint8_t> into);
  // A packet has arrived since this time, though SRT's latency may keep it from being read yet.
  [[nodiscard]] Instant heard_until() const { return heard_until_; }
  // Nothing until the other end is gone, which may be before all is read. False unless the presenter is known
  // to have said goodbye.
  [[nodiscard]] std::optional<bool> has_hung_up() const;
  // A copy's last message, if its presenter has. It is a null packet of MPEG-TS.
  static const Bytes& goodbye();
  [[nodiscard]] Address peer() const { return peer_; }
  [[nodiscard]] const CallKind& kind() const { return kind_; }
  // When the presenter called, unless this end did.
  [[nodiscard]] virtual std::optional<Instant> called_at() const { return std::nullopt; }
  // For how long SRT holds each packet back, on the whole way from the presenter.
  [[nodiscard]] virtual Duration latency() const;
  // A copy may begin with what has waited for this encoder.
  [[nodiscard]] virtual bool is_copy() const { return false; }
  // None of that was made before then.
  [[nodiscard]] virtual Instant backlog_since() const { return kLongAgo; }
  // To a presenter's page. It may be lost.
  virtual void reply(ByteView /*message*/) {}
  [[nodiscard]] virtual bool is_another_waiting() const { return false; }

 protected:
  // Zero once the call is broken.
  [[nodiscard]] std::int64_t packets_received() const;
  void hear(Instant now) { heard_until_ = now; }

 private:
  void note_arrivals();
  void check_loss();

  std::shared_ptr<SrtSocket> socket_;
  Address peer_;
  Tell tell_;
  CallKind kind_;
  std::int64_t received_ = 0;
  Instant counted_at_ = kLongAgo;
  Instant heard_until_ = kLongAgo;
  Instant woken_at_ = kLongAgo;  // from a stall of this process
  Instant over_at_ = kNever;
  Instant next_loss_check_;
  bool has_read_goodbye_ = false;
};

}  // namespace holdfast::inline transport
