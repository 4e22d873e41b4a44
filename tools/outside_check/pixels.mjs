// Real AV1 in Chromium and Firefox while servers fail and the fleet splits. Every picture that is painted is compared
// with a decode of what an encoder saved. Exits 1 if a picture is wrong.
// It changes the packet filter, so start it with pixels.sh, which gives it a network of its own.
import { execFileSync } from "node:child_process";
import { copyFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { longestGapMs } from "../../web/tests/rig/checks.js";
import { startLink } from "../../web/tests/rig/fleet.js";
import { hashPictures, keepStream, takeHashes, termOf, wrongPictures } from "../../web/tests/rig/pixels.js";
import { freePort, makeFolder, sleep, withScope } from "../../web/tests/rig/processes.js";
import { startStandbyFleet } from "../../web/tests/rig/standby_fleet.js";

// Slides that turn every 3 s, one of them scrolling, so that recovery reaches back over flips.
const slide = (name, turn, y) =>
  `drawtext=fontsize=22:x=20:y='${y}':textfile=/usr/share/common-licenses/${name}:enable='eq(mod(floor(t/3),3),${turn})'`;
const slides = [slide("BSD", 0, 20), slide("LGPL-3", 1, "-2*mod(n,90)"), slide("Artistic", 2, 20)];
const input = `lavfi:color=white:s=1280x720:r=30,${slides},drawtext=fontsize=40:x=1100:text='%{n}'`;
const names = ["chromium", "firefox"];

async function strike(server, fail, forMs) {
  await server[fail]();
  await sleep(forMs);
  await server[fail === "kill" ? "start" : "resume"]();
  await sleep(2500);
}

/** Cuts each pair of sides, from the first to the second, for `forMs`. */
async function split(ways, forMs) {
  const ports = (side) => side.map((server) => server.ports.fleet).join(", ");
  const rules = ways.map(([from, to]) => `udp sport { ${ports(from)} } udp dport { ${ports(to)} } drop;`);
  execFileSync("nft", [`table inet split { chain in { type filter hook input priority 0; ${rules.join(" ")} }; }`]);
  await sleep(forMs);
  execFileSync("nft", ["delete table inet split"]);
  await sleep(5000);
}

/** Two leaders make two streams, so each run's file is decoded alone. A picture must match one of them. */
async function wrongInEveryRun(scope, tab, displayed, stream) {
  let wrong = displayed.map((picture) => ({ ...picture, passed: [] }));
  for (const file of readdirSync(stream.folder)) {
    if (wrong.length === 0) break;
    const folder = makeFolder(scope);
    copyFileSync(join(stream.folder, file), join(folder, "1.ivf"));
    await tab.page.evaluate(() => delete window.whole);
    const ids = new Set(await wrongPictures(tab, wrong, { folder }));
    wrong = wrong.filter(({ id }) => ids.has(id));
  }
  return wrong;
}

await withScope(async (scope) => {
  const stream = keepStream(scope);
  const fleet = await startStandbyFleet(scope, {
    encoderArgs: () => ["--input", input, "--audio-input", "lavfi:sine", ...stream.args()],
    async front(port, id) {
      const front = await freePort();
      await startLink(scope, front, port, ["--seed", id, "--rtt-ms", 60, "--loss-pct", 5]);
      return `127.0.0.1:${front}`;
    },
  });
  async function open(name, relay) {
    const url = `http://127.0.0.1:${fleet.relays[relay].ports.viewer}/`;
    const tab = await Tab.open(await launch(scope, name), url, { inPage: [hashPictures] });
    await tab.watch();
    return tab;
  }
  const first = await Promise.all(names.map((name, index) => open(name, 2 * index)));
  const rounds = Number(process.argv[2] ?? 3);
  let late;
  for (let round = 0; round < rounds; round++) {
    if (round === rounds - 1) late = await Promise.all(names.map((name, index) => open(name, 2 - 2 * index)));
    await strike(await fleet.leader(), "kill", 1500);
    for (const relay of fleet.relays) await strike(relay, "kill", 2000);
    await strike(await fleet.leader(), "pause", 3500);
    await strike(fleet.relays[round % fleet.relays.length], "pause", 2500);
    const leader = await fleet.leader();
    const near = [leader, ...fleet.relays.slice(0, 1 + (round % 2))];
    const far = [...fleet.encoders, ...fleet.relays].filter((server) => !near.includes(server));
    await split([[near, far], ...(round % 3 === 1 ? [] : [[far, near]])], 6000);
  }
  await Promise.all([...first, ...late].map((tab) => tab.watch()));
  const hashes = await Promise.all([...first, ...late].map(takeHashes));
  await Promise.all(fleet.encoders.map((encoder) => encoder.kill()));
  for (const [index, name] of names.entries()) {
    const displayed = [...hashes[index], ...hashes[index + names.length]];
    const wrong = await wrongInEveryRun(scope, first[index], displayed, stream);
    const terms = new Set(displayed.map(({ id }) => termOf(id))).size;
    const gapMs = longestGapMs(await first[index].pictures());
    console.log(JSON.stringify({ name, pictures: displayed.length, wrong: wrong.length, terms, gapMs }));
    for (const { id } of wrong.slice(0, 10)) console.log(`wrong: term ${termOf(id)}, capture ${id % 2 ** 32}`);
    if (wrong.length > 0) process.exitCode = 1;
  }
});
