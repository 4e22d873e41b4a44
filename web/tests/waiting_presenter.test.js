// The presenter's page while it is not on the air.
import assert from "node:assert/strict";
import { launch } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import { Presenter, presenterArgs, presentFromHall } from "./rig/presenter.js";

const scopedTest = sideBySide(1);
const [red, green] = ["#c03020", "#20a040"];

scopedTest(
  "a page that is not live tells of its microphone, and of the other presenter's leaving",
  async (scope) => {
    const campus = await startCampus(scope);
    const browser = await launch(scope, "chromium", { args: presenterArgs });
    const law = await campus.book("law", { from: 120, input: "" });
    const early = await Presenter.open(browser, law.presenterLink, red);
    await early.untilState("ready");
    assert.match(await early.text("advice"), /opens/);
    await early.until("its date", async () => /^Opens .*\d/.test(await early.text("until")));
    assert.equal(await early.text("title"), "law");
    await early.page.evaluate(() => {
      const { mediaDevices } = navigator;
      const { getDisplayMedia } = mediaDevices;
      mediaDevices.getDisplayMedia = (options) => ((window.askedSound = options.audio), getDisplayMedia());
      mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError"));
    });
    await early.press("share");
    await early.until("a warning", async () => /cannot hear you/.test(await early.text("warning")));
    await early.untilState("early");
    assert.deepEqual(await early.page.evaluate(() => window.askedSound), {
      echoCancellation: false,
      noiseSuppression: false,
      autoGainControl: false,
    });
    await campus.run("lecture", "remove", law.id);
    await early.untilState("cancelled");
    await early.page.close();

    const { id, presenterLink } = await campus.book("physics", { input: "" });
    const hall = presentFromHall(scope, [/srt:\S+/.exec(await campus.run("lecture", "keys", id))[0]]);
    const guest = await Presenter.open(browser, presenterLink, green);
    await guest.until("word of the hall", async () => /Someone else/.test(await guest.text("warning")));
    await guest.press("share");
    await guest.untilState("taken");
    await hall.stop();
    await guest.untilState("ready");
  },
);

scopedTest("a presenter is warned of the booked end, and then told that it has come", async (scope) => {
  const campus = await startCampus(scope);
  const browser = await launch(scope, "chromium", { args: presenterArgs });
  const { presenterLink, from } = await campus.book("law", { from: -2, until: 4, input: "" });
  const presenter = await Presenter.open(browser, presenterLink.replace("#", "/#"), red);
  await presenter.untilState("ready");
  await presenter.press("share");
  await presenter.untilState("live");
  await presenter.until("a warning", async () =>
    /cut off in \d minutes/.test(await presenter.text("warning")),
  );
  await presenter.screenshot("presenter-near-the-end");
  const soon = new Date(Date.now() + 15_000).toISOString().replace(/\.\d+/, "");
  await campus.run("lecture", "add", "--stream", "law", "--from", from, "--until", soon);
  await presenter.untilState("timed-out");
  assert.match(await presenter.text("headline"), /booked time is over/);
});
