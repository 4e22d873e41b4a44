#include "media/input/outlet.h"

#include <gtest/gtest.h>

#include "transport/net/clock.h"

namespace holdfast {
namespace {

TEST(ARoom, StandsInForAPresenterWhoHasLeftButNotForOneWhoHasPaused) {
  Av1Source source(8, [] {});
  Outlet first(source);
  Outlet backup = first.for_backup();
  for (const bool has_paused : {true, false}) {
    first.note_sender(/*is_page=*/true, /*is_room=*/false);
    first.set_paused(has_paused);
    for (Outlet* output : {&first, &backup}) {
      output->note_sender(/*is_page=*/false, /*is_room=*/true);
      output->set_paused(false);
      output->show(std::make_shared<Picture>(PictureSize{64, 64}), monotonic_now());
    }
    EXPECT_EQ(source.state() == SourceState::kLive, !has_paused);
  }
}

TEST(ARoom, ShowsNothingOfACallThatLastedThroughAPause) {
  for (const bool is_told : {false, true}) {
    Av1Source source(8, [] {});
    const auto pause = std::make_shared<PresenterPause>();
    Outlet first(source, {}, pause);
    Outlet backup = first.for_backup();
    const auto shows_room = [&] {
      backup.show(std::make_shared<Picture>(PictureSize{64, 64}), monotonic_now());
      return source.state() == SourceState::kLive;
    };
    pause->take_turns(1);
    backup.note_sender(/*is_page=*/false, /*is_room=*/true);
    if (is_told) {
      pause->take_turns(2);
    } else {
      first.note_sender(/*is_page=*/true, /*is_room=*/false);
      first.set_paused(false);
    }
    EXPECT_FALSE(shows_room());
    backup.note_sender(/*is_page=*/false, /*is_room=*/true);
    EXPECT_TRUE(shows_room());
  }
}

TEST(APause, FollowsTheHighestCountButForOneThatItsEncoderHasHeard) {
  PresenterPause told;
  PresenterPause heard;
  heard.hear(true);
  told.take_turns(heard.turns());
  told.take_turns(0);
  EXPECT_TRUE(told.is_on());
  told.hear(false);
  EXPECT_FALSE(told.is_on());
  heard.take_turns(told.turns());
  EXPECT_TRUE(heard.is_on());
}

}  // namespace
}  // namespace holdfast
