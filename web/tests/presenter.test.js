// The presenter's page on a campus, as an instructor and a student see it.
import assert from "node:assert/strict";
import axe from "axe-core";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import {
  fleetsGapAfter,
  gapAfter,
  presentFromHall,
  present,
  Presenter,
  presenterArgs,
  readScreenClock,
  untilColour,
} from "./rig/presenter.js";
import { until } from "./rig/processes.js";
import { untilSound, watchSpeaker } from "./rig/sound.js";

const scopedTest = sideBySide(3);
const [red, green, pauseCard] = ["#c03020", "#20a040", "#141b25"];

async function attend(scope, link) {
  const browser = await launch(scope, "chromium", { args: ["--autoplay-policy=no-user-gesture-required"] });
  return Tab.open(browser, link, { inPage: [readScreenClock, watchSpeaker] });
}

/** A busy machine is allowed its own gaps, and one stall that is shorter than a new call would take. */
function assertUnseen(gaps, quiet, note) {
  const words = `the screen stood for ${gaps.join(", ")} ms, and for ${quiet} ms with no fault`;
  note(words);
  assert.ok(gaps.filter((gap) => gap > 250 + quiet).length <= 1, words);
  assert.ok(Math.max(...gaps) <= 500, words);
}

/** Sends something that is no piece. */
function knock(tab, place) {
  const inPage = (url) =>
    new Promise((resolve) => {
      const socket = new WebSocket(url);
      socket.onclose = () => resolve("refused");
      socket.onopen = () => {
        socket.onclose = () => resolve("hung up on");
        socket.send("P");
      };
    });
  return tab.page.evaluate(inPage, `ws://${place}`);
}

async function inspect(presenter, state) {
  await presenter.untilState(state);
  await presenter.page.evaluate(axe.source);
  const { violations } = await presenter.page.evaluate(() => window.axe.run());
  assert.deepEqual(
    violations.map(({ id, nodes }) => `${id}: ${nodes[0].html}`),
    [],
  );
  assert.deepEqual(await presenter.seen("errors"), []);
  await presenter.screenshot(`presenter-${state}`);
}

scopedTest("students do not see the loss of a host, and the page finds another", async (scope, note) => {
  const campus = await startCampus(scope, { ingests: 3 });
  const { link, presenterLink } = await campus.book("physics", { input: "" });
  const [presenter, student] = await Promise.all([present(scope, presenterLink, red), attend(scope, link)]);
  await untilColour(student, red);
  await student.watch();
  const quiet = await gapAfter(student, () => {});
  const copies = ({ run }) =>
    run.log.split("as the presenter's page").at(-1).split("is copied to").length - 1;
  const untilTwoHosts = (lost) =>
    presenter.until("two hosts", async () => {
      const used = await presenter.hosts();
      const hosts = campus.ingests.filter(
        (host) => used.includes(host.address) && host !== lost && copies(host) >= 2,
      );
      return hosts.length === 2 && hosts;
    });
  const gaps = [];
  let [victim, survivor] = await untilTwoHosts();
  for (const signal of ["SIGKILL", "SIGSTOP", "SIGKILL"]) {
    gaps.push(
      await fleetsGapAfter(student, () => process.kill(victim.run.pid, signal), [student, presenter]),
    );
    const hosts = await untilTwoHosts(victim);
    await victim.run.stop();
    await victim.start();
    // So the next loss leaves only the host that the page has just found.
    [victim, survivor] = hosts[0] === survivor ? hosts : hosts.reverse();
  }
  assertUnseen(gaps, quiet, note);
  for (const { run } of campus.agents) assert.doesNotMatch(run.log, /has dropped/);

  await Promise.all(campus.ingests.map(({ run }) => run.stop()));
  await inspect(presenter, "reconnecting");
  await presenter.press("pause");
  await presenter.until("a pause", async () => (await presenter.text("pause")) === "Resume");
  assert.equal((await presenter.look()).state, "reconnecting");
  await presenter.press("pause");
  await campus.ingests[0].start();
  await presenter.untilState("live");
  await gapAfter(student, () => {});
});

scopedTest(
  "nor do they see the loss of either host that a hall with two outputs calls",
  async (scope, note) => {
    const campus = await startCampus(scope, { ingests: 2 });
    const { id, link, presenterLink } = await campus.book("physics", { input: "" });
    const keys = await campus.run("lecture", "keys", id);
    const urls = ["presenter", "backup"].map(
      (label, index) => new RegExp(`${label} +(srt://${campus.ingests[index].address}\\S+)`).exec(keys)[1],
    );
    presentFromHall(scope, urls);
    const student = await attend(scope, link);
    await student.watch();
    const calls = (output) =>
      campus.agents.map(
        ({ run }) => run.log.split([/[^)] is connected/, "(backup) is connected"][output]).length - 1,
      );
    const untilCalled = (output, before) =>
      until("its call", () => calls(output).every((count, agent) => count > before[agent]));
    await Promise.all([0, 1].map((output) => untilCalled(output, [0, 0])));
    const quiet = await gapAfter(student, () => {});
    const gaps = [];
    for (const output of [0, 1, 0, 1]) {
      const [host, before] = [campus.ingests[output], calls(output)];
      gaps.push(await fleetsGapAfter(student, () => host.run.stop()));
      await host.start();
      await untilCalled(output, before);
      await student.watch();
    }
    assertUnseen(gaps, quiet, note);

    const presenter = await Presenter.open(
      await launch(scope, "chromium", { args: presenterArgs }),
      presenterLink,
      green,
    );
    await presenter.press("share");
    await presenter.untilState("taken");
    await presenter.press("share");
    await untilColour(student, green);
    for (const { run } of campus.agents)
      await until("both outputs to be turned away", () => /\(backup\) turned away/.test(run.log));
    await presenter.untilState("live");
  },
);

scopedTest("an instructor gives a lecture by keyboard, and another takes over and ends it", async (scope) => {
  const campus = await startCampus(scope);
  const title = "<b>Forces</b> and fields";
  const { id, link, presenterLink } = await campus.book("physics", { input: "", title });
  const [browser, student] = await Promise.all([
    launch(scope, "chromium", { args: presenterArgs }),
    attend(scope, link),
  ]);

  const door = campus.ingests[0].address;
  const ticket = link.split("=")[1];
  const othersKey = (await campus.book("law", { from: 120 })).presenterLink.split(".").at(-1);
  for (const key of [ticket, othersKey]) {
    const stranger = await Presenter.open(browser, presenterLink.replace(/#.*/, `#${id}.${key}`));
    await inspect(stranger, "bad-link");
    const query = `lecture=${id}&key=${key}`;
    assert.equal(await knock(stranger, `${door}/send?${query}&run=${id}`), "refused");
    assert.equal((await fetch(`http://${door}/end?${query}`, { method: "POST" })).status, 403);
    await stranger.page.close();
  }

  const first = await Presenter.open(browser, presenterLink, red);
  await inspect(first, "ready");
  assert.equal(await first.text("title"), title);
  assert.equal(await first.page.evaluate(() => location.hash), "");
  const send = `${door}/send?lecture=${id}&key=${presenterLink.split(".").at(-1)}&run=${id}`;
  assert.equal(await knock(first, `${send}&claim=${"f".repeat(16)}`), "refused");
  assert.equal(await knock(first, send), "hung up on");
  await first.press("share");
  await Promise.all([untilColour(student, red), untilSound(student, true)]);
  await first.until("a level", () => first.page.$eval("#level", ({ value }) => value > 0.3));
  await first.until("its student", async () => (await first.text("viewers")) === "1");
  await inspect(first, "live");
  await first.press("pause");
  await Promise.all([untilColour(student, pauseCard), untilSound(student, false), inspect(first, "paused")]);
  await first.press("pause");
  await first.press("mute");
  await Promise.all([untilColour(student, red), untilSound(student, false)]);

  await first.page.reload();
  await inspect(first, "reloaded");
  await first.press("share");
  await first.untilState("live");
  assert.equal(await first.text("mute"), "Unmute");
  await student.page.evaluate(() => window.speaker.buffers.splice(0).length);
  await untilSound(student, false);
  await first.press("mute");

  const second = await Presenter.open(browser, presenterLink, green);
  await second.until("word of the first", async () => /Someone else/.test(await second.text("warning")));
  await second.press("share");
  await inspect(second, "taken");
  assert.ok(await first.page.evaluate(() => document.hidden));
  await Promise.all([gapAfter(student, () => {}), untilSound(student, true)]);
  await untilColour(student, red);
  await second.press("share");
  await Promise.all([untilColour(student, green), first.untilState("taken")]);

  await second.end();
  await inspect(second, "ended");
  assert.equal(await second.page.evaluate(() => window.sharedTrack.readyState), "ended");
  await Promise.all([student.untilState("ended"), first.untilState("ended")]);

  const inFirefox = await Presenter.open(await launch(scope, "firefox"), presenterLink);
  await inFirefox.untilState("unable");
  assert.match(await inFirefox.text("advice"), /cannot encode.*Chrome or Edge/);
});
