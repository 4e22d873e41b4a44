#pragma once

#include <gmock/gmock.h>

#include "core/forum/relay_forum.h"
#include "core/forum/viewer_forum.h"

namespace holdfast {

inline constexpr LectureId kPhysics{1};
inline constexpr LectureId kLaw{2};
inline constexpr TopicId kPoll{77};

inline Sheet sheet_with_poll(std::uint64_t revision, bool is_open = true) {
  return {{revision, {kPoll, 2, is_open, {}}, {}},
          {{{kPoll, 0}, "Which?"}, {{kPoll, 1}, "this"}, {{kPoll, 2}, "that"}}};
}

template <typename Message>
std::vector<Message> those_of(const std::vector<Bytes>& messages) {
  std::vector<Message> found;
  for (const Bytes& each : messages)
    wire::dispatch<Message>(each, [&](const Message& m) { found.push_back(m); });
  return found;
}

// A relay's forum, and all that it has sent.
struct TestRelay final : RelayForum::Host {
  std::vector<LectureId> lectures() override { return {kPhysics, kLaw}; }
  std::vector<ConnectionId> seats(LectureId lecture) override { return seated[lecture]; }
  Instant link_idle_from() override { return idle_from; }
  void send(Instant /*now*/, LectureId /*lecture*/, ConnectionId connection, ByteView message) override {
    sent[connection].emplace_back(message.begin(), message.end());
  }
  void call_control(ForumCall call) override { calls.push_back(std::move(call)); }

  std::map<LectureId, std::vector<ConnectionId>> seated;
  Instant idle_from = kLongAgo;
  std::map<ConnectionId, std::vector<Bytes>> sent;
  std::vector<ForumCall> calls;
  RelayForum forum{*this, true};
};

}  // namespace holdfast
