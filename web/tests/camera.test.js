// The instructor's camera, as a student sees it.
import assert from "node:assert/strict";
import axe from "axe-core";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import { present, Presenter, presenterArgs } from "./rig/presenter.js";

const scopedTest = sideBySide(2);
const red = "#c03020";

/** Runs in a student's page. Names what each picture has in its middle and its lower corners. */
function nameParts() {
  const pen = new OffscreenCanvas(100, 100).getContext("2d", { willReadFrequently: true });
  window.sights = [];
  addEventListener("holdfast:picture", ({ detail }) => {
    pen.drawImage(detail.image, 0, 0, 100, 100);
    const name = ([x, y]) => {
      const [r, g, b] = pen.getImageData(x, y, 1, 1).data;
      // The browser's own camera is green.
      return r > 150 && g < 90 ? "screen" : g > 100 && r < 90 ? "camera" : r + g + b < 130 ? "card" : "?";
    };
    const sight = [
      [16, 90],
      [25, 60],
      [84, 90],
    ]
      .map(name)
      .join(" ");
    if (sight !== window.sights.at(-1)) window.sights.push(sight);
  });
}

async function attend(scope, link) {
  const student = await Tab.open(await launch(scope, "chromium"), link, { inPage: [nameParts] });
  const sights = () => student.frame.evaluate(() => window.sights);
  return { sights, sees: (sight) => student.until(sight, async () => (await sights()).at(-1) === sight) };
}

const choose = (presenter, view) => presenter.page.select("#views", view);
const cameraTrack = (presenter, video) =>
  presenter.page.evaluateHandle((id) => document.getElementById(id).srcObject.getVideoTracks()[0], video);

function previews(view) {
  const streams = ["preview", "corner"].map((id) => document.getElementById(id).srcObject);
  return streams.filter(Boolean).length === (view === "right" ? 2 : 1);
}

function unplug(track) {
  track.stop();
  track.dispatchEvent(new Event("ended"));
}

async function inspect(presenter, name) {
  await presenter.page.evaluate(axe.source);
  const { violations } = await presenter.page.evaluate(() => window.axe.run());
  assert.deepEqual(
    violations.map(({ id }) => id),
    [],
  );
  assert.ok(await presenter.page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  assert.deepEqual(await presenter.seen("errors"), []);
  await presenter.screenshot(`presenter-${name}`);
}

scopedTest(
  "a camera is shown in a corner or alone, and its loss shows nothing that was hidden",
  async (scope) => {
    const campus = await startCampus(scope);
    const { link, presenterLink } = await campus.book("physics", { input: "" });
    const [presenter, student] = await Promise.all([present(scope, presenterLink, red), attend(scope, link)]);
    await student.sees("screen screen screen");
    await choose(presenter, "right");
    await student.sees("screen screen camera");
    await inspect(presenter, "camera");
    await choose(presenter, "left");
    await student.sees("camera screen screen");
    await presenter.press("pause");
    await student.sees("card card card");
    const pausedFrom = (await student.sights()).length;
    for (const view of ["off", "alone", "right"]) {
      await choose(presenter, view);
      await presenter.until("that view", () => presenter.page.evaluate(previews, view));
      await presenter.untilState("paused");
    }
    assert.equal((await student.sights()).length, pausedFrom);
    await presenter.press("pause");
    await student.sees("screen screen camera");

    const first = await cameraTrack(presenter, "corner");
    await choose(presenter, "off");
    await student.sees("screen screen screen");
    assert.equal(await first.evaluate((track) => track.readyState), "ended");

    await choose(presenter, "right");
    await student.sees("screen screen camera");
    await (await cameraTrack(presenter, "corner")).evaluate(unplug);
    await student.sees("screen screen screen");
    assert.match(await presenter.text("warning"), /camera has stopped/);

    await choose(presenter, "alone");
    await student.sees("camera camera camera");
    const hiddenFrom = (await student.sights()).length;
    await (await cameraTrack(presenter, "preview")).evaluate(unplug);
    await presenter.untilState("no-camera");
    await student.sees("card card card");
    await presenter.press("film");
    await student.sees("camera camera camera");
    assert.doesNotMatch((await student.sights()).slice(hiddenFrom).join(), /screen/);
  },
);

scopedTest("a lecture begins with the camera alone, and a refused camera is named", async (scope) => {
  const campus = await startCampus(scope);
  const { link, presenterLink } = await campus.book("physics", { input: "" });
  const browser = await launch(scope, "chromium", { args: presenterArgs });
  const [presenter, student] = await Promise.all([
    Presenter.open(browser, presenterLink, red),
    attend(scope, link),
  ]);
  await presenter.page.setViewport({ width: 360, height: 720 });
  await presenter.page.evaluate(() => {
    navigator.mediaDevices.getUserMedia = () => {
      delete navigator.mediaDevices.getUserMedia;
      return Promise.reject(new DOMException("", "NotAllowedError"));
    };
  });
  await presenter.press("film");
  await presenter.until("the cause", async () => /camera did not open/.test(await presenter.text("warning")));
  await inspect(presenter, "no-camera");
  assert.equal((await presenter.look()).state, "ready");

  await presenter.press("film");
  await student.sees("camera camera camera");
  await presenter.untilState("live");
  await inspect(presenter, "camera-alone");
  await presenter.press("change");
  await student.sees("screen screen camera");
});
