#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>

#include "core/relay/admission/lending.h"

namespace holdfast::inline core {

// A host's one budget. Its seats, its CPU, each lecture's part of its link, the room for keys and all loans
// follow from what the lectures have claimed here. Any thread may use it, and none does for a packet.
class Ledger {
 public:
  // Each rank includes those before it. A lecture yields to the others' claims up to the rank of its need.
  enum class Rank : std::uint8_t {
    kTaken,   // the streams to other relays, and seats
    kKept,    // the seats of pages that are reloading
    kOwed,    // seats for viewers who lost theirs, as many as may yet come here
    kBooked,  // seats for a class that is expected
  };

  // Seats differ between lectures, so they are counted in each thing that can run out.
  struct Claim {
    static constexpr std::int64_t kWholeCpu = 1'000'000'000;

    std::int64_t seats = 0;
    std::int64_t bytes_per_s = 0;
    std::int64_t cpu = 0;
    std::int64_t trunk_bytes_per_s = 0;  // those of the bytes that go to other relays
    std::int64_t key_bytes = 0;          // that viewers wait for
    std::int64_t need = 0;  // the bytes and one seat more, so that no lecture's part of the link is nothing
  };

  // One lecture's needs.
  struct Entry {
    Claim seat;                // what one takes; a stream to another relay takes only the bytes
    std::uint32_t trunks = 0;  // relays that it feeds
    std::uint32_t seated = 0;
    std::uint32_t kept = 0;
    std::uint32_t owed = 0;    // with those that are kept
    std::uint32_t booked = 0;  // with those that are seated and owed
    std::int64_t key_bytes = 0;
  };

  // Of the lectures that are handing their viewers over.
  struct Leaving {
    Claim seated;
    int awaiting_turn = 0;  // lectures whose root lets another relay drain first
    int giving_way = 0;     // those of them in which that relay has the lower id, and has not begun
  };

  // A lecture's line, which lasts as long as this does.
  class Account {
   public:
    // With no ledger, the lecture is alone on its host.
    explicit Account(std::shared_ptr<Ledger> ledger);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() {
      post({});
      post_leaving({});
    }

    void post(const Entry& entry);
    [[nodiscard]] Claim others(Rank rank) const;
    // What it is sure of, from 0 to 1, while other lectures want the link too.
    [[nodiscard]] double link_part() const;
    [[nodiscard]] Lending& lending() const { return ledger_->lending_; }
    void post_leaving(const Leaving& leaving);
    // With its own.
    [[nodiscard]] Leaving all_leaving() const;
    // Held from a look at the room to the post that takes it, so that two threads cannot give one seat.
    [[nodiscard]] std::unique_lock<std::recursive_mutex> lock() const {
      return std::unique_lock(ledger_->mutex_);
    }

   private:
    std::shared_ptr<Ledger> ledger_;
    std::array<Claim, 4> own_{};  // by rank
    Leaving own_leaving_;
  };

 private:
  std::recursive_mutex mutex_;
  std::array<Claim, 4> totals_{};  // by rank
  Leaving leaving_;
  Lending lending_;
};

}  // namespace holdfast::inline core
