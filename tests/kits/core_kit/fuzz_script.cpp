#include "kits/core_kit/fuzz_script.h"

#include "core/base/invariant.h"
#include "core/fleet/key_vote.h"
#include "kits/core_kit/field_setter.h"

namespace holdfast {
namespace {

constexpr Duration kLongestScript = 4s;

// Each step is one of these bytes, then its operands.
enum class Step : std::uint8_t {
  kWait,    // in units of 8 ms
  kSleep,   // in units of 64 ms
  kInject,  // a length, then a message
  kForge,   // a type, then a Lie: sends the newest real message of that type again, or a blank one, changed
  kLie,     // a type, then a Lie: changes every message of that type from now on
  kLose,    // a mask of hops
  kHappen,  // which event
  kCount,
};

struct Lie {
  std::uint8_t field = 0;
  bool is_relative = false;
  std::uint64_t value = 0;
};

template <typename... Messages>
struct Liar {
  static void tell(Bytes& message, const Lie& lie) {
    std::size_t field = 0;
    FieldSetter setter([&](std::uint64_t honest) {
      return field++ != lie.field ? honest : lie.value + (lie.is_relative ? honest : 0);
    });
    rewrite<Messages...>(message, [&]<typename Message>(Message& each) {
      Message::fields(setter, each);
      // Its longer fields must still fit a datagram.
      if constexpr (std::is_same_v<Message, wire::Piece>) {
        each.data = each.data.first(std::min<std::size_t>(each.data.size(), 1100));
      } else if constexpr (std::is_same_v<Message, wire::WaitAck>) {
        each.padding = each.padding.first(std::min<std::size_t>(each.padding.size(), 1100));
      }
    });
  }

  // Empty if no message has that type.
  static Bytes blank(std::uint8_t type) {
    Bytes message;
    ((type == Messages::kType ? void(message = bytes_of(Messages{})) : void()), ...);
    return message;
  }
};

class Player {
 public:
  Player(Hop hop, ByteView script)
      : hop_(hop), script_(script), encoders_(1 + byte() % 2), fleet_(steady_screen(300), encoders_) {
    fleet_.tamper = [this](Packet& packet) { return intercept(packet); };
    fleet_.add_relay(0, {.max_viewers = 2});
    fleet_.add_relay(encoders_ == 1 ? 1 : 0, {.max_viewers = 2});
    fleet_.sleep(kConsentLife + kKeySpacing);
    fleet_.add_viewer(1);
    fleet_.add_viewer(2);
    // A script that began before the stream would test next to nothing.
    const Instant began = fleet_.now();
    while (fleet_.events(EventKind::kPromoted).size() < 2) {
      invariant(fleet_.now() - began < 5s, "both viewers become members");
      fleet_.run(100ms);
    }
  }

  void play() {
    while (!script_.empty() && played_ < kLongestScript) step(static_cast<Step>(byte() % raw(Step::kCount)));
    fleet_.run(100ms);
    for (std::size_t index = 0; index < encoders_; ++index)
      static_cast<void>(fleet_.encoder(index).status(fleet_.now()));
    static_cast<void>(fleet_.relay(1).status(fleet_.now()));
    static_cast<void>(fleet_.viewer(0).status(fleet_.now()));
  }

 private:
  ByteView take(std::size_t size) {
    const ByteView taken = script_.first(std::min(size, script_.size()));
    script_ = script_.subspan(taken.size());
    return taken;
  }

  std::uint8_t byte() { return script_.empty() ? 0 : take(1)[0]; }

  // A signed byte shifted left, so that small and extreme values are both one mutation away.
  Lie lie() {
    const std::uint8_t field = byte();
    const std::uint8_t form = byte();
    const auto value = static_cast<std::uint64_t>(std::int64_t{static_cast<std::int8_t>(byte())});
    return {.field = field, .is_relative = form >= 64, .value = value << (form % 64)};
  }

  [[nodiscard]] std::ptrdiff_t envelope_bytes() const {
    return hop_ == Hop::kToEncoder || hop_ == Hop::kServerToRelay ? sizeof(SessionId) : 0;
  }

  [[nodiscard]] Packet with_message(Packet packet, ByteView message) const {
    packet.bytes.resize(static_cast<std::size_t>(envelope_bytes()));
    packet.bytes.insert(packet.bytes.end(), message.begin(), message.end());
    return packet;
  }

  [[nodiscard]] Packet changed(const Packet& packet, const Lie& lie) const {
    Bytes message(packet.bytes.begin() + envelope_bytes(), packet.bytes.end());
    EveryMessage<Liar>::tell(message, lie);
    return with_message(packet, message);
  }

  bool intercept(Packet& packet) {
    if (packet.hop == hop_ && packet.to != 2 && packet.viewer == 0) {
      const std::uint8_t type = *(packet.bytes.begin() + envelope_bytes());
      newest_[type] = packet;
      const auto [first, last] = lies_.equal_range(type);
      for (auto each = first; each != last; ++each) packet = changed(packet, each->second);
    }
    return (lost_hops_ >> raw(packet.hop) & 1U) == 0;
  }

  // A type that has not been seen goes in the session, or on the connection, of one that has.
  [[nodiscard]] const Packet& newest(std::uint8_t type) const {
    const auto found = newest_.find(type);
    return found != newest_.end() ? found->second : newest_.rbegin()->second;
  }

  void step(Step step) {
    const std::uint8_t operand = byte();
    played_ += 10ms;
    if (step == Step::kWait) {
      played_ += operand * 8ms;
      fleet_.run(operand * 8ms);
    } else if (step == Step::kSleep) {
      fleet_.sleep(operand * 64ms);
    } else if (step == Step::kInject) {
      const ByteView message = take(operand);
      fleet_.send(with_message(newest(message.empty() ? 0 : message[0]), message), {});
    } else if (step == Step::kForge) {
      const Packet& real = newest(operand);
      const Packet model =
          newest_.contains(operand) ? real : with_message(real, EveryMessage<Liar>::blank(operand));
      fleet_.send(changed(model, lie()), {});
    } else if (step == Step::kLie) {
      if (lies_.size() == 8) lies_.clear();
      lies_.emplace(operand, lie());
    } else if (step == Step::kLose) {
      lost_hops_ = operand;
    } else {
      happen(operand % 10);
    }
  }

  void happen(int event) {
    if (event == 0) fleet_.viewer(0).on_decoder_lost(fleet_.now());
    if (event == 1) fleet_.viewer(0).set_visible(visible_ = !visible_);
    if (event == 2) fleet_.resize_screen();
    if (event == 3) fleet_.relay(1).drain(fleet_.now());
    if (event == 4 && joiners_++ < 3) fleet_.add_viewer(1);
    if (event == 5) fleet_.close(0, newest_.rbegin()->second.connection);
    if (event == 6) fleet_.viewer(0).add_contacts({"2"});
    if (event == 7) lies_.clear();
    if (event == 8) fleet_.suspend_encoder(700ms);
    if (event == 9) fleet_.suspend_encoder(700ms, encoders_ - 1);
  }

  Hop hop_;
  ByteView script_;
  std::uint32_t encoders_;
  MiniFleet fleet_;
  std::map<std::uint8_t, Packet> newest_;
  std::multimap<std::uint8_t, Lie> lies_;
  unsigned lost_hops_ = 0;
  int joiners_ = 0;
  bool visible_ = true;
  Duration played_{};
};

}  // namespace

void play_fuzz_script(Hop hop, ByteView script) {
  Player(hop, script).play();
}

}  // namespace holdfast
