// Runs that continue a stream, and versions of a capture.
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using testing::Contains;

constexpr std::uint32_t kFirstOfTerm = 305;

FrameId in_term(std::uint32_t capture) {
  return frame_id(Term{4'000'000'000}, capture);  // terms come from a clock
}

Match in_standby(EventKind kind, FrameId frame) {
  return [=](const Line& line) {
    return line.log == kNextEncoder && line.event.kind == kind && line.event.frame == frame;
  };
}

// The second encoder verifies the spine, and leads from capture 305 on.
class Standby : public testing::Test, public Script {
 protected:
  Standby() {
    start.encoders = 2;
    for (Line& line : lines) {
      line.log = line.log == kEncoder && line.at >= captured(kFirstOfTerm) ? kNextEncoder : line.log;
      for (FrameId* id : {&line.event.frame, &line.event.reference}) {
        *id = raw(*id) >= kFirstOfTerm ? in_term(capture_of(*id)) : *id;
      }
    }
    for (std::uint64_t frame = 1; frame < kFirstOfTerm; frame += 8) {
      add(kNextEncoder, captured(frame) + 20ms, about(kVerified, {}, frame));
    }
  }

  // The first encoder has not heard that it was replaced.
  void make_deposed_frames() {
    for (std::uint64_t frame = kFirstOfTerm; frame < 400; ++frame) {
      add(kEncoder, captured(frame),
          {.kind = kCaptured, .epoch = kEpoch, .frame = FrameId{frame}, .bytes = 500});
      add(kEncoder, captured(frame) + 2ms, about(kMade, {}, frame));
    }
  }

  // Ann's gap of 600 ms from 15,030 ms.
  void freeze_in_term() {
    erase([](const Line& line) {
      return is(kDisplayed, kAnn)(line) && line.event.frame > in_term(450) && line.event.frame < in_term(468);
    });
  }
};

TEST_F(Standby, ContinuesTheStreamWithNoKey) {
  start.masked = true;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Standby, MustHaveVerifiedItsFirstReferenceBeforeItPredicts) {
  edit(in_standby(kVerified, FrameId{297}), [](Line& line) { line.at = captured(kFirstOfTerm) + 3ms; });
  EXPECT_THAT(failing(), Contains("checksums"));
}

TEST_F(Standby, VerifiesAlongAnUnbrokenChain) {
  erase(in_standby(kVerified, FrameId{97}));
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Standby, VerifiesTheEncodersChecksum) {
  edit(in_standby(kVerified, FrameId{297}), [](Line& line) { ++line.event.checksum; });
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Standby, ALeaderMayVerifyItsOwnFrames) {
  add(kEncoder, captured(20), about(kVerified, {}, 1));
  EXPECT_THAT(failing(), fails());
  add(kEncoder, captured(19) + 5ms, {.kind = kSteppedDown, .epoch = kEpoch});
  EXPECT_THAT(failing(), Contains("checksums")) << "now the key has refilled its slots";
}

TEST_F(Standby, CannotCallAFrameAKeyToStartItsChain) {
  erase([](const Line& line) { return line.event.kind == kVerified && raw(line.event.frame) < 297; });
  edit(is(kVerified), [](Line& line) { line.event.frame_kind = FrameKind::kJoinKey; });
  EXPECT_THAT(failing(), fails("checksums"));
  make_join_key(297);
  EXPECT_THAT(failing(), testing::Not(Contains("checksums")));
}

TEST_F(Standby, MayAnchorOnAFrameThatTheOldLeaderDeclared) {
  edit([](const Line& line) { return line.event.frame == in_term(kFirstOfTerm); },
       [](Line& line) { line.event.frame_kind = FrameKind::kAnchor; });
  EXPECT_THAT(failing(), fails());
  erase([](const Line& line) { return line.log == kEncoder && line.at == captured(297) + 28ms; });
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Standby, ADeposedLeadersFramesChangeNothingUntilOneIsDisplayed) {
  other_notes = {ViewerBytesNote{0, 1}};
  const std::uint64_t chain = judge().all.chain_bytes;
  make_deposed_frames();
  EXPECT_THAT(failing(), fails());
  EXPECT_EQ(judge().all.chain_bytes, chain);
  add(kViewers, captured(305) + 20ms, about(kConfirmed, kAnn, 305));
  add(kViewers, captured(305) + 29ms, about(kDisplayed, kAnn, 305));
  EXPECT_THAT(failing(), fails());
  lines.back().at += 2ms;
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Standby, TwoEncodersMayNotMakeOneFrame) {
  add(kEncoder, captured(400), {.kind = kCaptured, .epoch = kEpoch, .frame = in_term(400)});
  add(kEncoder, captured(400), {.kind = kMade, .epoch = kEpoch, .frame = in_term(400)});
  EXPECT_THAT(failing(), Contains("checksums"));
}

TEST_F(Standby, OnlyTheEncoderThatLeadsBlocks) {
  freeze_in_term();
  fault(FaultKind::kKill, FaultTarget::kEncoder, 0, 10100ms, kForever);
  EXPECT_THAT(failing(), fails("recovery"));
  fault(FaultKind::kPause, FaultTarget::kEncoder, 1, 15100ms, 15200ms);
  EXPECT_THAT(failing(), fails());
}

// Relay 0 is cut off from the second encoder, which leads for Bob at relay 1 from 10,168 ms.
class TwoLeaders : public testing::Test, public Script {
 protected:
  TwoLeaders() {
    start.encoders = 2;
    Event key = about(kMade, {}, 1);
    key.frame = in_term(kFirstOfTerm);
    add(kNextEncoder, captured(kFirstOfTerm), {.kind = kCaptured, .epoch = kEpoch, .frame = key.frame});
    add(kNextEncoder, captured(kFirstOfTerm) + 2ms, key);
    key.kind = kSent;
    key.viewer = kBob;
    add(kRelay1, captured(kFirstOfTerm) + 10ms, key);
    fault(FaultKind::kPartition, FaultTarget::kRelay, 0, 10s, 19s).peer_encoders = {1};
    freeze(450, 600ms);
  }
};

TEST_F(TwoLeaders, ACutFromTheOtherLeaderExcusesNoGapAndNoKey) {
  make_join_key(385);
  send_join_key(kRelay0, 385);
  const Report report = judge();
  EXPECT_EQ(report.violations(Rule::kGap), 1U);
  EXPECT_EQ(report.violations(Rule::kKeySent), 1U);
}

TEST_F(TwoLeaders, OnlyTheLeaderOfItsOwnSideBlocksAViewer) {
  fault(FaultKind::kPause, FaultTarget::kEncoder, 1, 15100ms, 15200ms);
  EXPECT_EQ(judge().violations(Rule::kGap), 1U);
  faults.back().id = 0;
  EXPECT_EQ(judge().violations(Rule::kGap), 0U);
}

TEST_F(TwoLeaders, ALeaderThatDiesBlocksItsSideWhileTheOtherIsCutOff) {
  faults[0].until = 15100ms;
  erase([](const Line& line) { return line.log == kRelay0 && is(kSent, {}, 436, kFrames)(line); });
  EXPECT_EQ(judge().violations(Rule::kGap), 1U) << "the rest of the cut is short";
  fault(FaultKind::kKill, FaultTarget::kEncoder, 0, captured(436), 16s);
  EXPECT_EQ(judge().violations(Rule::kGap), 0U);
}

TEST_F(Standby, ExplainsAKeyOnlyWhileItIsBehind) {
  make_join_key(193);
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 1U);
  edit(is(kVerified, {}, 1, 185), [](Line& line) { line.at = 6300ms; });
  EXPECT_THAT(failing(), fails());
}

TEST_F(Standby, ExplainsOneKeyAndThoseThatItTakes) {
  edit(is(kVerified, {}, 1, 185), [](Line& line) { line.at = 6300ms; });
  make_join_key(193);
  make_join_key(257);
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 1U);
  erase(is(kVerified, {}, 9, 249));
  edit(is(kVerified, {}, 257), [](Line& line) { line.event.frame_kind = FrameKind::kJoinKey; });
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 0U);
}

TEST_F(Standby, ExplainsNoKeyThatWasMadeBeforeItStarted) {
  make_join_key(193);
  erase(is(kVerified, {}, 1, 185));
  edit(is(kVerified, {}, 193), [](Line& line) { line.event.frame_kind = FrameKind::kJoinKey; });
  fault(FaultKind::kKill, FaultTarget::kEncoder, 1, 0s, 6436ms);
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 0U);
  faults[0].until += 1ms;
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 1U);
  faults[0].kind = FaultKind::kPause;
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 1U) << "nor while it was paused";
}

TEST_F(Standby, CapturesAreCountedAcrossTerms) {
  const auto predict_from = [&](std::uint64_t reference) {
    Script copy = *this;
    copy.edit([&](const Line& line) { return line.event.frame == FrameId{reference}; },
              [](Line& line) { line.event.refresh_slot = 7; });
    copy.edit([&](const Line& line) { return line.event.reference == FrameId{reference}; },
              [](Line& line) { line.event.read_slot = 7; });
    copy.edit([](const Line& line) { return line.event.frame == in_term(308); },
              [&](Line& line) {
                line.event.reference = FrameId{reference};
                line.event.read_slot = 7;
              });
    return copy.failing();
  };
  EXPECT_THAT(predict_from(249), fails());
  EXPECT_THAT(predict_from(241), fails("no_hiding"));
}

class Versions : public testing::Test, public Script {
 protected:
  // Ann is sent a second version of capture 98.
  Versions() {
    add(kEncoder, captured(98) + 3ms, about(kMade, kAnn, 98));
    edit([](const Line& line) { return line.event.viewer == kAnn && line.event.frame == FrameId{98}; },
         [](Line& line) {
           line.event.version = 1;
           ++line.event.checksum;
         });
  }
};

TEST_F(Versions, EachIsAPictureOfItsOwn) {
  EXPECT_THAT(failing(), fails());
  edit(is(kDisplayed, kAnn, 98), [](Line& line) { line.event.version = 0; });
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Versions, ASecondOneDoesNotCountAsANewPicture) {
  const std::uint64_t displayed = judge().all.frames_displayed;
  add(kViewers, captured(98) + 16ms, about(kConfirmed, kAnn, 98));
  add(kViewers, captured(98) + 17ms, about(kDisplayed, kAnn, 98));
  EXPECT_EQ(judge().all.frames_displayed, displayed);
}

TEST_F(Versions, ConfirmingOneIsNotConfirmingAnother) {
  Event other = about(kMade, {}, 97);
  other.version = 1;
  other.frame_kind = FrameKind::kInner;
  other.read_slot = 0;
  other.refresh_slot = 5;
  add(kEncoder, captured(97) + 1ms, other);
  edit([](const Line& line) { return line.event.viewer == kAnn && line.event.frame == FrameId{98}; },
       [](Line& line) {
         line.event.reference_version = 1;
         line.event.read_slot = 5;
       });
  EXPECT_THAT(failing(), fails("references", "checksums"));
}

}  // namespace
}  // namespace holdfast
