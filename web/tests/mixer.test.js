// The presenter's sound on a computer with a real sound server, whose loudspeaker fails.
import assert from "node:assert/strict";
import { auditSizes } from "./rig/audit.js";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { scopedTest } from "./rig/checks.js";
import { Presenter, presenterArgs } from "./rig/presenter.js";
import { pactl, startSoundServer, untilSound, watchSpeaker } from "./rig/sound.js";

/** Runs in the page. Notes each mixer's device. With `needsLoudspeaker` it is a browser that has no other clock. */
function watchMixers(needsLoudspeaker) {
  window.sinks = [];
  window.AudioContext = class extends AudioContext {
    constructor({ sinkId, ...options }) {
      super(needsLoudspeaker ? options : { sinkId, ...options });
      window.sinks.push(sinkId?.type ?? "loudspeaker");
    }
  };
}

async function startLecture(scope, { needsLoudspeaker = false } = {}) {
  const [campus, env] = await Promise.all([startCampus(scope, { relays: 1 }), startSoundServer(scope)]);
  const { link, presenterLink } = await campus.book("physics", { input: "" });
  const computer = await launch(scope, "chromium", { args: presenterArgs, env, sound: true });
  const presenter = await Presenter.open(computer, presenterLink, "#c03020");
  await presenter.page.evaluate(watchMixers, needsLoudspeaker);
  await presenter.press("share");
  await presenter.untilState("live");
  const browser = await launch(scope, "chromium", { args: ["--autoplay-policy=no-user-gesture-required"] });
  const student = await Tab.open(browser, link, { inPage: [watchSpeaker] });
  await untilSound(student, true);
  assert.equal(await presenter.page.evaluate(() => window.sinks[0]), "loudspeaker");
  return { env, presenter, student };
}

/** Only what is played from now on counts. */
async function untilNewSound(student, isHeard) {
  await student.page.evaluate(() => void window.speaker.buffers.splice(0));
  await untilSound(student, isHeard);
}

scopedTest("the sound goes on when the loudspeaker hangs", async (scope) => {
  const { env, presenter, student } = await startLecture(scope);
  pactl(env, "suspend-sink", "0", "1");
  await untilNewSound(student, true);
  await presenter.untilState("live");
  pactl(env, "suspend-sink", "0", "0");
  await presenter.press("pause");
  await untilNewSound(student, false);
});

scopedTest("and when it is unplugged, but a muted microphone stays muted", async (scope) => {
  const { env, presenter, student } = await startLecture(scope);
  await presenter.press("mute");
  await untilNewSound(student, false);
  assert.equal(await presenter.text("badge"), "Live, muted");
  pactl(env, "unload-module", "module-null-sink");
  await presenter.page.waitForFunction(() => window.sinks.includes("none"));
  await presenter.untilState("live");
  await untilNewSound(student, false);
  await presenter.press("mute");
  await untilNewSound(student, true);
});

scopedTest("a page that cannot keep it going does not say Live", async (scope) => {
  const { env, presenter, student } = await startLecture(scope, { needsLoudspeaker: true });
  pactl(env, "suspend-sink", "0", "1");
  await presenter.untilText("badge", /^No sound$/);
  await auditSizes(presenter, "presenter-silent");
  // Each new mixer gives a few samples before it hangs too.
  const mixers = () => presenter.page.evaluate(() => window.sinks.length);
  const goal = (await mixers()) + 3;
  await presenter.until("three more tries", async () => {
    assert.equal(await presenter.text("badge"), "No sound");
    return (await mixers()) >= goal;
  });
  pactl(env, "suspend-sink", "0", "0");
  await presenter.untilState("live");
  await untilNewSound(student, true);
});
