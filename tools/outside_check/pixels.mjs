// Real AV1 in Chromium and Firefox while encoders and relays fail. Every picture that is painted is compared with a
// decode of the whole stream. Usage: node pixels.mjs [ROUNDS]. Exits 1 if a picture is wrong.
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { longestGapMs } from "../../web/tests/rig/checks.js";
import { startLink } from "../../web/tests/rig/fleet.js";
import { hashPictures, keepStream, takeHashes, termOf, wrongPictures } from "../../web/tests/rig/pixels.js";
import { freePort, sleep, withScope } from "../../web/tests/rig/processes.js";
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
  async function join(name) {
    const tab = await Tab.open(await launch(scope, name), fleet.url, { inPage: [hashPictures] });
    await tab.watch();
    return tab;
  }
  const first = await Promise.all(names.map(join));
  const rounds = Number(process.argv[2] ?? 3);
  let late;
  for (let round = 0; round < rounds; round++) {
    if (round === rounds - 1) late = await Promise.all(names.map(join));
    await strike(await fleet.leader(), "kill", 1500);
    for (const relay of fleet.relays) await strike(relay, "kill", 2000);
    await strike(await fleet.leader(), "pause", 3500);
    await strike(fleet.relays[round % fleet.relays.length], "pause", 2500);
  }
  await Promise.all([...first, ...late].map((tab) => tab.watch()));
  const hashes = await Promise.all([...first, ...late].map(takeHashes));
  await Promise.all(fleet.encoders.map((encoder) => encoder.kill()));
  for (const [index, name] of names.entries()) {
    const displayed = [...hashes[index], ...hashes[index + names.length]];
    const wrong = await wrongPictures(first[index], displayed, stream);
    const terms = new Set(displayed.map(({ id }) => termOf(id))).size;
    const gapMs = longestGapMs(await first[index].pictures());
    console.log(JSON.stringify({ name, pictures: displayed.length, wrong: wrong.length, terms, gapMs }));
    if (wrong.length > 0) process.exitCode = 1;
  }
});
