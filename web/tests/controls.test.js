import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { launch, Tab } from "./rig/browser.js";
import { scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";

function widthOf(tab, selector) {
  return tab.frame.$eval(selector, (element) => element.getBoundingClientRect().width);
}

scopedTest("the keyboard zooms, pans, shows statistics and fills the screen", async (scope) => {
  const fleet = await startFleet(scope);
  const tab = await Tab.open(await launch(scope), fleet.url, {
    viewport: { width: 600, height: 400, deviceScaleFactor: 2 },
  });
  const { page } = tab;
  const { supportCode } = await tab.watch();
  assert.equal(await widthOf(tab, "canvas"), 600);

  await page.keyboard.press("z");
  assert.equal(2 * (await widthOf(tab, "canvas")), await page.$eval("canvas", ({ width }) => width));
  const scroll = () => page.$eval("#stage", ({ scrollLeft }) => scrollLeft);
  const middle = await scroll();
  await page.keyboard.press("ArrowLeft");
  assert.ok((await scroll()) < middle);
  await page.keyboard.press("z");
  assert.equal(await widthOf(tab, "canvas"), 600);

  assert.equal(await widthOf(tab, "#statistics"), 0);
  await page.keyboard.press("s");
  assert.ok((await page.$eval("#statistics", ({ innerText }) => innerText)).includes(supportCode));
  await page.keyboard.press("Escape");
  assert.equal(await widthOf(tab, "#statistics"), 0);

  await page.keyboard.press("f");
  await page.waitForSelector("#player:fullscreen #fullscreen[aria-pressed=true]");
  assert.deepEqual(await tab.seen("errors"), []);
});

scopedTest("on a phone every control has a name, fits, and is large enough to touch", async (scope) => {
  const fleet = await startFleet(scope, { encoderArgs: ["--input", "demo"] });
  const viewport = { width: 320, height: 568, deviceScaleFactor: 2, isMobile: true, hasTouch: true };
  const tab = await Tab.open(await launch(scope), fleet.url, { viewport });
  await tab.watch();
  await tab.page.tap("#stage");
  await tab.screenshot("phone");
  for (const name of ["Mute", "Actual size", "Statistics", "Full screen"]) {
    const box = await (
      await tab.page.waitForSelector(`::-p-aria([name="${name}"][role="button"])`)
    ).boundingBox();
    assert.ok(box.width >= 44 && box.height >= 44 && box.x >= 0 && box.x + box.width <= viewport.width, name);
  }
});

scopedTest("it plays in another site's frame", async (scope) => {
  const fleet = await startFleet(scope);
  const course = createServer((_, response) => {
    response.setHeader("Content-Type", "text/html");
    response.end(
      `<h1>Course</h1><iframe src="${fleet.url}" width="640" height="360" allow="autoplay; fullscreen"></iframe>`,
    );
  }).listen(0, "127.0.0.1");
  await once(course, "listening");
  scope.defer(() => course.closeAllConnections());
  scope.defer(() => course.close());
  const { page } = await Tab.open(await launch(scope), `http://localhost:${course.address().port}/`);
  const tab = new Tab(page, await page.waitForFrame(fleet.url));
  assert.equal((await tab.watch()).carrier, "WebTransport");
  await tab.screenshot("iframe");
  assert.deepEqual(await tab.seen("errors"), []);
});
