#include "core/fleet/upward.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/fleet/timing.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

std::size_t most_in_a_second(const std::vector<Instant>& times) {
  std::ptrdiff_t most = 0;
  for (auto first = times.begin(); first != times.end(); ++first)
    most = std::max(most, std::upper_bound(first, times.end(), *first + 1s) - first);
  return most;
}

class TheWayUp : public testing::TestWithParam<std::uint16_t>, private ServerPort {
 protected:
  void send_to_server(const Address& to, ByteView /*head*/, ByteView /*body*/) override { note(to); }

  void note(const Address& to) {
    sent[to].push_back(now);
    all.push_back(now);
  }

  Instant now{10s};
  NullRecorder recorder;
  Upward upward{*this, recorder};
  Upward restarted{*this, recorder};
  std::map<Address, std::vector<Instant>> sent;
  std::vector<Instant> all;
};

TEST_P(TheWayUp, KeepsThePromiseAndEveryReportWhateverElseIsSent) {
  Random random(1);
  const Address parent{.port = 0};
  for (Instant report_at = now; now < Instant{20s}; now += 1ms) {
    const Address to{.port = static_cast<std::uint16_t>(random.below(GetParam()))};
    if (now > Instant{12s}) {
      upward.send_written(now, to, {}, {});
      upward.send_at_own_pace(now, to, {}, {});
    }
    if (now < report_at) continue;
    report_at += kReportInterval;
    ASSERT_TRUE(upward.admit_report(now, parent));
    note(parent);
  }
  for (const auto& [to, times] : sent) EXPECT_LE(most_in_a_second(times), 60U);
  EXPECT_LE(most_in_a_second(all), 130U);
  EXPECT_GE(most_in_a_second(all), GetParam() == 1 ? 58U : 128U);
}

TEST_P(TheWayUp, KeepsThePromiseInTheSecondThatSpansARestart) {
  const Address parent{.port = 0};
  for (Upward* process : {&upward, &restarted}) {
    for (const Instant end = now + 400ms; now < end; now += 1ms) process->send_written(now, parent, {}, {});
  }
  EXPECT_LE(most_in_a_second(all), 130U);
  const KnownIssue issue("messages-across-a-restart", "most_in_a_second");
  EXPECT_LE(most_in_a_second(sent[parent]), 60U);
}

INSTANTIATE_TEST_SUITE_P(Servers, TheWayUp, testing::Values(1, 4));

}  // namespace
}  // namespace holdfast
