// LTI launches in a course page's frame, from an OpenID provider that is not ours.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import { looping, makeClapper } from "./rig/media.js";
import { makePlatform, openWindow } from "./rig/platform.js";

const scopedTest = sideBySide(2);

scopedTest(
  "students sign in from a frame, whatever cookies it may keep, until they are revoked",
  async (scope, note) => {
    const platform = await makePlatform(scope);
    const campus = await startCampus(scope, { platform });
    await campus.book("physics");
    await campus.run("course", "link", "7", "--stream", "physics");

    for (const name of ["chromium", "firefox"]) {
      const browser = await launch(scope, name, { thirdPartyCookies: false });
      const tab = await platform.visit(browser, name, "7");
      await tab.untilState("live");
      const kept = await tab.frame.evaluate(() => {
        document.cookie = "ordinary=1; SameSite=None; Secure";
        return document.cookie;
      });
      if (name === "chromium") assert.equal(kept, "");

      const revokedAt = Date.now();
      await campus.run("revoke", "--student", name);
      await tab.untilState("ticketRevoked");
      note(`${name} was told ${Date.now() - revokedAt} ms after the command began`);
      assert.equal((await tab.look()).picture, "none");
      await tab.screenshot(`revoked-${name}`);
      await tab.page.close();
    }

    // Chromium has no switch that refuses a frame even a partitioned cookie, so the frame loses it on its way.
    const browser = await launch(scope, "chromium", { thirdPartyCookies: false });
    const tab = await platform.visit(browser, "strict", "7");
    await browser.deleteCookie(...(await browser.cookies()).filter(({ name }) => name.includes("holdfast")));
    const login = new URL("/lti/login", tab.frame.url());
    login.search = new URLSearchParams({
      iss: new URL(tab.page.url()).origin,
      login_hint: "strict",
      cookie: "set",
    });
    await tab.frame.goto(login.href);
    assert.match(await tab.frame.content(), /needs a window of its own/);
    await tab.screenshot("own-window");
    const page = await openWindow(tab, "/#ticket=");
    await page.waitForSelector("#player");
    await new Tab(page).untilState("live");
  },
);

scopedTest(
  "a launch seats two of a student's devices, and opens the course's past lectures",
  async (scope) => {
    const platform = await makePlatform(scope);
    const campus = await startCampus(scope, { platform, recorders: 1, relays: 4 });
    const { id } = await campus.book("physics", {
      input: looping(scope, await makeClapper(scope, 2), 300)[1],
      record: true,
      classSize: 3,
      title: "Forces",
    });
    await campus.run("course", "link", "7", "--stream", "physics");
    const browser = await launch(scope);
    const newDevice = async () => platform.visit(await browser.createBrowserContext(), "ada", "7");
    const devices = [await newDevice(), await newDevice()];
    await Promise.all(devices.map((device) => device.watch(90)));
    // The third comes by a relay that does not carry the lecture.
    const ticket = devices[0].frame.url().split("#ticket=")[1];
    const [authority, place] = campus.page.split("@");
    const headers = { Authorization: `Basic ${btoa(authority)}` };
    const { plan } = await (await fetch(`http://${place}/lectures/${id}`, { headers })).json();
    const front = campus.fronts.find((_, at) => !plan.relays.includes(at + 1));
    const link = `http://127.0.0.1:${front.viewer_port}/#ticket=${ticket}`;
    const third = await Tab.open(await browser.createBrowserContext(), link);
    await third.untilState("ticketBusy");
    await Promise.all(devices.map((device) => device.watch()));

    await campus.run("lecture", "end", id);
    const later = await newDevice();
    await later.frame.waitForSelector("#recordings button", { visible: true });
    assert.match(await later.text("recordings"), /Forces/);
    await later.frame.click("#recordings button");
    await later.untilState("replay");
  },
);
