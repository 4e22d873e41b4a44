// The page's own markup and styles, in each state that its notice can show.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { audit } from "./rig/audit.js";
import { launch, Tab } from "./rig/browser.js";
import { postCaption } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { startProxy } from "./rig/site.js";

const smallestFrame = { width: 320, height: 180 };
// The longest that each state adds to its advice.
const asides = {
  full: "Trying again in 10 s",
  noKey: "Trying again in 10 s",
  blocked: "If you are on campus, allow local network access in this site's settings.",
  cannotStart: "W".repeat(10) + "e ".repeat(55),
  ticketInvalid: "e ".repeat(100),
};

scopedTest("a live lecture with captions passes an audit of WCAG 2.2 AA, large and small", async (scope) => {
  const encoderArgs = ["--input", "lavfi:color=white:s=320x180:r=30", "--audio-input", "lavfi:sine"];
  const [fleet, browser] = await Promise.all([startFleet(scope, { encoderArgs }), launch(scope)]);
  const tab = await Tab.open(browser, fleet.url);
  await tab.watch(5);
  await tab.page.waitForSelector("#mute", { visible: true });
  // The keyboard's focus keeps the bar in sight.
  await tab.page.focus("#inspect");
  await postCaption(fleet.url, "first");
  await tab.page.waitForSelector("#transcript-toggle", { visible: true });
  for (const key of ["s", "z", "r"]) await tab.page.keyboard.press(key);
  for (const viewport of [{ width: 1280, height: 720 }, { width: 390, height: 844 }, smallestFrame]) {
    await tab.page.setViewport(viewport);
    const line = `This caption is shown ${viewport.width} pixels wide.`;
    await postCaption(fleet.url, `שלום, עולם! 👩‍🔬\n${line}`);
    await tab.until("a caption", async () => (await tab.text("captions")).includes(line));
    await tab.screenshot(`live-${viewport.width}`);
    await audit(tab, `${viewport.width} pixels wide`);
  }
});

scopedTest(
  "every notice passes the audit, and all of it can be read in a frame of 320x180",
  async (scope) => {
    const [fleet, browser] = await Promise.all([startFleet(scope), launch(scope)]);
    const source = fileURLToPath(new URL("../src/page/notice.ts", import.meta.url));
    const script = execFileSync("esbuild", [
      source,
      "--bundle",
      "--global-name=notices",
      "--log-level=error",
    ]);
    const url = await startProxy(scope, fleet.url, (path, headers) =>
      path === "/player.js" ? [200, headers, script] : undefined,
    );
    const tab = await Tab.open(browser, url, { viewport: smallestFrame });
    await tab.page.addStyleTag({ content: "* { transition: none !important }" });
    const states = await tab.page.evaluate(() => Object.keys(window.notices.wordings));
    assert.ok(states.length > 20);
    for (const state of states) {
      const show = (situation) => new window.notices.Notice().show(situation, "lecture", "3FA9-C2D1");
      await tab.page.evaluate(show, { state, aside: asides[state] });
      await tab.screenshot(`small-${state}`);
      const cutOff = await tab.page.$eval("#card", (card) => card.scrollHeight - card.clientHeight);
      assert.equal(cutOff, 0, `pixels of ${state} are cut off`);
      await audit(tab, state);
    }

    await tab.page.setViewport({ width: 640, height: 360 });
    await tab.page.evaluate(() => {
      new window.notices.Notice().show({ state: "tooSlow" }, "lecture", "3FA9-C2D1");
      document.getElementById("player").dataset.picture = "late";
    });
    await tab.screenshot("slow");
    assert.match(await tab.page.$eval("#card", ({ innerText }) => innerText), /Move closer.*3FA9-C2D1/s);
  },
);
