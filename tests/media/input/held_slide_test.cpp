// Carriers of MPEG-TS with no sound, in which the last picture so far must not wait for another.
#include <gmock/gmock.h>

#include "tools.h"

namespace holdfast {
namespace {

class HeldSlide : public InputTest {
 protected:
  // The last of 25 pictures is white. The others are noise, so that there are enough bytes to probe.
  const std::string slides =
      make("slides.ts",
           "-f lavfi -i \"color=s=128x128:d=1,geq=lum='if(eq(N,24),220,16+40*random(1))':cb=128:cr=128\" "
           "-c:v libx264 -preset ultrafast -tune zerolatency -qp 10 -g 2 -pix_fmt yuv420p -muxdelay 0");

  void expect_last_slide() {
    ASSERT_TRUE(driver.run_until([&] { return !driver.frames.empty(); }, 20s));
    EXPECT_TRUE(driver.run_until([&] { return !flash_times().empty(); }, 3s)) << "the slide is held back";
  }
};

TEST_F(HeldSlide, IsShownOverHttp) {
  const WebServer server(path(""));
  ASSERT_EQ(driver.open({.url = "live:" + server.url + "slides.ts?endless"}), "");
  expect_last_slide();
}

TEST_F(HeldSlide, IsShownOverRtp) {
  const std::string address = HeldPort().address;
  ASSERT_EQ(driver.open({.url = "rtp://" + address}), "");
  ToolCommand sender("python3 " INPUT_TESTS "/rtp_sender.py " + slides + " " + address);
  expect_last_slide();
}

}  // namespace
}  // namespace holdfast
