// The stream brings the sign that a lecture is recorded, so that no page keeps asking its relay.
import { launch } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import { Rewinder } from "./rig/replay.js";

const scopedTest = sideBySide(1);

scopedTest("the sign follows the recording on a page whose requests all fail", async (scope) => {
  const [campus, browser] = await Promise.all([
    startCampus(scope, { recorders: 1, relays: 1 }),
    launch(scope, "chromium"),
  ]);
  const [from, end] = [0, 3600e3].map((ms) => new Date(Date.now() + ms).toISOString().replace(/\.\d+/, ""));
  const booking = ["--stream", "law", "--from", from, "--until", end, "--input", "lavfi:smptebars=s=320x180"];
  const record = (isOn) => campus.run("lecture", "add", ...booking, `--record=${isOn}`);
  const [id] = (await record(false)).split(" ");
  const tab = await Rewinder.open(browser, await campus.run("ticket", "--lecture", id));
  await tab.watch(1);
  await tab.page.evaluate(() => {
    window.fetch = () => Promise.reject(new TypeError("no request gets through"));
  });

  await record(true);
  await tab.page.waitForSelector("#recorded:not([hidden])");
  await record(false);
  await tab.page.waitForSelector("#recorded[hidden]");
});
