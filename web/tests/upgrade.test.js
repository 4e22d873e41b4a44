// Servers are upgraded one by one under live lectures, to the release that tests/browser/next_release.py builds.
import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { longestGapMs, sideBySide } from "./rig/checks.js";
import { startViewers } from "./rig/crowd.js";
import { readEvents } from "./rig/fleet.js";
import { runStatus } from "./rig/fleet_page.js";
import { holdfast, makeFolder, until } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

const scopedTest = sideBySide(2);
const next = join(dirname(holdfast), "next-release/holdfast");
const LONGEST_GAP_MS = 250;
const CLASS_SIZE = 6;

function startClass(scope, fronts, program, ...args) {
  const records = makeFolder(scope);
  const swarm = startViewers(scope, fronts, CLASS_SIZE / fronts.length, 0, {
    program,
    args: [...args, "--records", records],
  });
  /** Ends the class, and gives the longest gap that any of it had since its first second. */
  async function leave() {
    await swarm.stop("SIGINT");
    const shown = await readEvents(scope, records, "displayed");
    const viewers = new Set(shown.map(({ viewer }) => viewer));
    assert.equal(viewers.size, CLASS_SIZE);
    const gaps = [...viewers].map((viewer) => {
      const times = [...shown.filter((each) => each.viewer === viewer), shown.at(-1)].map(({ t }) => ({
        at: 1000 * t,
      }));
      return longestGapMs(times, times[0].at + 1000);
    });
    return Math.round(Math.max(...gaps));
  }
  return { swarm, leave };
}

async function untilMembers(scope, count, ...args) {
  const members = async () =>
    /"fleet":\{[^}]*"members":(\d+)/.exec((await runStatus(scope, "--json", ...args)).text)?.[1];
  await until(`${count} members`, async () => Number(await members()) === count, members);
}

/** Gives a function that tells its longest gap from now on. It may not have been reloaded. */
async function openPage(scope, url) {
  const tab = await Tab.open(await launch(scope), url);
  await tab.watch(90);
  const [since, states] = [Date.now(), await tab.seen("states")];
  return async () => {
    await tab.watch(30);
    const pictures = await tab.pictures();
    assert.ok(pictures[0].at < since);
    assert.deepEqual(await tab.seen("states"), states);
    return longestGapMs(pictures, since);
  };
}

/** Some message reached the new release both from its own kind and from the old. */
function assertMixed(...processes) {
  const log = processes.map((each) => each.log).join("");
  const types = [...log.matchAll(/read message (\d+) with the/g)].map((match) => match[1]);
  assert.ok(
    types.some((type) => log.includes(`read message ${type} without`)),
    log,
  );
}

scopedTest("a campus is upgraded host by host", async (scope, note) => {
  const campus = await startCampus(scope);
  const classes = [];
  async function teach(stream, program) {
    const { link } = await campus.book(stream);
    await campus.run("status", "--stream", stream, "--wait", 45);
    classes.push(startClass(scope, campus.fronts, program, "--ticket", link.split("=")[1]));
    await untilMembers(scope, CLASS_SIZE, "--config", campus.config, "--stream", stream);
    return link;
  }
  async function upgrade(...hosts) {
    for (const host of hosts) {
      await host.run.stop("SIGTERM");
      await host.start(next);
      await campus.run("status", "--wait", 60);
    }
  }
  const pagesGap = await openPage(scope, await teach("physics", holdfast));
  await upgrade(campus.agents[0], campus.relays[0], campus.control);
  // This one has an encoder of each release, and viewers of the new.
  await teach("law", next);
  await upgrade(campus.relays[1], campus.agents[1], campus.relays[2]);

  const { hosts, freezes } = JSON.parse(await campus.run("status", "--json"));
  assert.deepEqual(
    hosts.filter(({ version }) => version !== "99.0.0").map(({ name }) => name),
    ["ingest-1"],
  );
  const gaps = [await pagesGap(), await classes[0].leave(), await classes[1].leave()];
  note(`longest gaps of the page and of each class: ${gaps.join(", ")} ms`);
  assert.ok(Math.max(...gaps) <= LONGEST_GAP_MS, gaps.join());
  assert.equal(freezes, 0);
  assertMixed(...campus.relays.map(({ run }) => run));
  assertMixed(campus.agents[0].run);
  assertMixed(classes[1].swarm);
});

scopedTest("so is a fleet of one lecture that has a standby", async (scope, note) => {
  const fleet = await startStandbyFleet(scope);
  const leader = await fleet.leader();
  const viewers = startClass(
    scope,
    fleet.relays.map(({ ports }) => ({ viewer_port: ports.viewer })),
    holdfast,
  );
  await untilMembers(scope, CLASS_SIZE, "--config", fleet.config);
  const pagesGap = await openPage(scope, fleet.url);
  const servers = [
    fleet.relays[0],
    ...fleet.encoders.filter((each) => each !== leader),
    leader,
    ...fleet.relays.slice(1),
  ];
  for (const server of servers) {
    await server.run.stop("SIGTERM");
    await server.start(next);
    const { code, text } = await runStatus(scope, "--config", fleet.config, "--wait", 60);
    assert.equal(code, 0, text);
  }
  const gaps = [await pagesGap(), await viewers.leave()];
  note(`longest gaps of the page and of the class: ${gaps.join(", ")} ms`);
  assert.ok(Math.max(...gaps) <= LONGEST_GAP_MS, gaps.join());
  assertMixed(...servers.map(({ run }) => run));
});
