#include "service/control_link/revocation_keeper.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "transport/net/clock.h"

namespace holdfast {
namespace {

constexpr RevocationId kEve{7};

struct Nowhere final : ServerPort {
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
};

class StoredRevocations : public testing::Test {
 protected:
  StoredRevocations() { restart(); }
  ~StoredRevocations() override {
    keeper_.reset();
    std::filesystem::remove_all(folder_);
  }

  void restart() {
    keeper_.emplace(HostId{HostKind::kRelay, 1}, port_);
    keeper_->keep_on_disk(loop_, folder_, stored_);
    keeper_->take(stored_);
    keeper_->keep_house(monotonic_now(), /*is_current=*/false);
  }

  void hear_from_an_encoder(Revocation word) {
    const auto news = RevocationKeeper::agents_answer(keeper_->question().view(), Revocations({word}), true);
    keeper_->on_message(monotonic_now(), {}, news.value().view());
    await_file(format_revocations(Revocations({word})));
  }

  // Empty if there is none.
  void await_file(const std::string& wanted) const {
    for (const Instant limit = monotonic_now() + 30s;; std::this_thread::sleep_for(1ms)) {
      std::string text;
      std::getline(std::ifstream(folder_ / "relay-1.revocations"), text);
      if (text == wanted) return;
      ASSERT_LT(monotonic_now(), limit) << text;
    }
  }

  [[nodiscard]] bool is_eve_out() const { return keeper_->all()->shuts_out(kEve); }

  std::filesystem::path folder_ = testing::TempDir() + "revocations-" + std::to_string(getpid());
  Bulletin stored_{.revision = 1};
  EventLoop loop_;
  Nowhere port_;
  std::optional<RevocationKeeper> keeper_;
};

TEST_F(StoredRevocations, WhatAnotherServerToldOutlastsRestartsAndSoDoesItsUndoing) {
  hear_from_an_encoder({kEve, 10});
  restart();
  restart();
  EXPECT_TRUE(is_eve_out());
  hear_from_an_encoder({.id = kEve, .stamp = 11, .is_undone = true});
  stored_.revocations = Revocations({{kEve, 10}});
  restart();
  EXPECT_FALSE(is_eve_out());
}

TEST_F(StoredRevocations, OneThatControlHasLostIsNotKeptForEver) {
  hear_from_an_encoder({kEve, 10});
  keeper_->keep_house(monotonic_now(), /*is_current=*/true);
  await_file("");
  restart();
  EXPECT_FALSE(is_eve_out());
}

TEST_F(StoredRevocations, CountForNothingWithNoBulletinOfTheCampus) {
  hear_from_an_encoder({kEve, 10});
  stored_ = {};
  restart();
  EXPECT_FALSE(is_eve_out());
}

}  // namespace
}  // namespace holdfast
