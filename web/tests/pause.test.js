// A presenter's pause, for students who do not see the picture.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";
import { auditSizes, spoken } from "./rig/audit.js";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { scopedTest } from "./rig/checks.js";
import { present, Presenter, untilColour } from "./rig/presenter.js";
import { until } from "./rig/processes.js";

const [red, green] = ["#c03020", "#20a040"];
const paused = /^The instructor has paused the lecture/;

async function attend(browser, link, { isListener = false } = {}) {
  const inPage = [`localStorage.setItem("holdfast-sound-only", '{"on":${isListener}}')`];
  return Tab.open(await browser.createBrowserContext(), link, { inPage });
}

function untilTold(students, pattern) {
  const isTold = async (student) => pattern.test(await spoken(student));
  return Promise.all(students.map((student) => student.until(pattern, () => isTold(student))));
}

/** With its host, once the other encoder has the presenter's call too. */
async function killLeader(campus, id) {
  const [password, place] = campus.page.split("@");
  const headers = { Authorization: `Basic ${btoa(password)}` };
  const { agent } = await until("a standby", async () => {
    const { encoders } = await (await fetch(`http://${place}/lectures/${id}`, { headers })).json();
    return (
      encoders.filter(({ source }) => source).length === 2 && encoders.find(({ state }) => state === "leads")
    );
  });
  process.kill(-campus.agents[agent - 1].run.pid, "SIGKILL");
}

test("a student who plays late is told as late, and a relay that hears nothing changes nothing", () => {
  const source = fileURLToPath(new URL("../src/page/pause.ts", import.meta.url));
  const script = `${execFileSync("esbuild", [source, "--bundle", "--global-name=page"])}; new page.Pause()`;
  let now = 0;
  const pause = runInNewContext(script, { performance: { now: () => now } });
  const phaseAt = (ms, news) => {
    now = ms;
    pause.onStatus({ seated: true, state: "live", shiftMs: 4000, ...news });
    return pause.phase();
  };
  assert.equal(phaseAt(0, { paused: false }), undefined);
  assert.equal(phaseAt(1000, { paused: true }), undefined);
  assert.equal(phaseAt(5000, { paused: false, starved: true }), "paused");
  assert.equal(phaseAt(6000, { paused: false, seated: false }), "paused");
  assert.equal(phaseAt(20_000, { paused: false }), "paused");
  assert.equal(phaseAt(24_000, { paused: false }), "resumed");
  assert.equal(phaseAt(30_000, { paused: false }), undefined);
});

scopedTest("each student is told of a pause and of its end, whatever fails meanwhile", async (scope) => {
  const campus = await startCampus(scope);
  const { id, link, presenterLink } = await campus.book("physics", { input: "" });
  const [presenter, browser] = await Promise.all([
    present(scope, presenterLink, red),
    launch(scope, "chromium", { args: ["--autoplay-policy=no-user-gesture-required"] }),
  ]);
  const listener = await attend(browser, link, { isListener: true });
  await listener.untilState("listening");
  await presenter.press("pause");
  await untilTold([listener], paused);
  assert.equal(await listener.text("badge"), "Paused");
  assert.match(await listener.page.title(), /^Paused/);
  await auditSizes(listener, "paused-listener");

  const late = await attend(browser, link);
  await untilTold([late], paused);
  await auditSizes(late, "paused-viewer");
  const students = [listener, late];

  const { term } = await late.until("a picture", async () => (await late.pictures()).at(-1));
  await killLeader(campus, id);
  await late.until("a takeover", async () => (await late.pictures()).at(-1).term !== term);
  await untilTold(students, paused);

  const { relay } = await listener.status();
  await campus.relays[relay - 1].run.stop();
  await listener.until("another relay", async () => {
    const status = await listener.status();
    return status.seated && status.relay !== relay;
  });
  await untilTold(students, paused);
  for (const student of students) {
    const states = await student.seen("states");
    const since = states.slice(states.indexOf("paused"));
    assert.ok(!since.includes("live") && !since.includes("listening"), states.join());
  }
  assert.ok(!(await late.seen("states")).includes("live"));

  await presenter.press("pause");
  await untilTold(students, /^The lecture goes on/);
  await untilTold([late], /^The lecture is live/);

  await presenter.press("pause");
  await untilTold(students, paused);
  await campus.relays[relay - 1].start();
  const colleague = await Presenter.open(presenter.page.browser(), presenterLink, green);
  await colleague.press("share");
  await colleague.untilState("taken");
  await colleague.press("share");
  await Promise.all([untilColour(late, green), late.untilState("live"), listener.untilState("listening")]);
});
