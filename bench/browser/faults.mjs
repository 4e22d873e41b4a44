// What a browser shows and plays while its relays and the encoders fail: a real desktop in AV1, two encoders and
// four relays, with the browser 100 ms away at 2% loss each way. It prints a line for each fault, then one of JSON.
//   node bench/browser/faults.mjs chromium|firefox webtransport|websocket [--rounds 5] [--keep FOLDER] [--no-pixels]
// Comparing pixels keeps Firefox's page so busy that its sound has holes, so measure those with --no-pixels.
// It needs Debian's pulseaudio. A round is four faults of the relay that serves the browser just then, and one of the leading encoder.
import { execFileSync } from "node:child_process";
import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { assertFaithful } from "../../web/tests/rig/checks.js";
import { startDesktop } from "../../web/tests/rig/desktop.js";
import { percentile } from "../../web/tests/rig/media.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "../../web/tests/rig/pixels.js";
import { sleep, withScope } from "../../web/tests/rig/processes.js";
import { holesIn, startSoundServer, watchSpeaker } from "../../web/tests/rig/sound.js";
import { startStandbyFleet } from "../../web/tests/rig/standby_fleet.js";
import { enterFarNetwork, farAddress } from "./far_network.mjs";

/** @typedef {{name: string, at: number}} Fault */
/** @typedef {{at: number, ms: number}} Gap */

const faultMs = 2500;
const restMs = 3500;

/**
 * Drops every packet to or from these ports, until the next call.
 * @param {...number} ports
 * @returns {void}
 */
function cut(...ports) {
  const rules = ports.flatMap((port) => [`th sport ${port} drop;`, `th dport ${port} drop;`]);
  const chain = `chain cuts { type filter hook input priority 0; ${rules.join(" ")} }`;
  execFileSync("nft", [`add table ip bench; delete table ip bench; table ip bench { ${chain}; }`]);
}

const kinds = {
  killed: [(server) => server.kill(), (server) => server.start()],
  paused: [(server) => server.pause(), (server) => server.resume()],
  "cut from viewers": [({ ports }) => cut(ports.viewer), () => cut()],
  "cut from servers": [({ ports }) => cut(ports.fleet), () => cut()],
};

/**
 * @param {Awaited<ReturnType<typeof startStandbyFleet>>} fleet
 * @param {Tab} tab
 * @param {number} rounds
 * @returns {Promise<Fault[]>}
 */
async function inflict(fleet, tab, rounds) {
  const faults = [];
  async function suffer(role, server, kind) {
    const [fail, mend] = kinds[kind];
    const { carrier, hasSpare } = await tab.status();
    faults.push({ name: `${role} ${kind}`, at: Date.now(), carrier, hasSpare });
    await fail(server);
    await sleep(faultMs);
    await mend(server);
    // So that faults meet the desktop's flips and scrolls in every phase.
    await sleep(restMs + 1000 * Math.random());
  }
  for (let round = 0; round < rounds; round++) {
    for (const kind of Object.keys(kinds))
      await suffer("relay", fleet.relays[(await tab.status()).relay], kind);
    await suffer("encoder", await fleet.leader(), round % 2 ? "paused" : "killed");
  }
  return faults;
}

/**
 * The time from each to the next.
 * @param {{at: number}[]} things
 * @param {number} end
 * @returns {Gap[]}
 */
function gapsBetween(things, end) {
  return things.map(({ at }, index) => ({ at, ms: (things[index + 1]?.at ?? end) - at }));
}

/**
 * Each gap belongs to the last fault that began before it ended.
 * @param {Fault[]} faults
 * @param {Gap[]} gaps
 * @returns {number[]}
 */
function longestAfterEach(faults, gaps) {
  return faults.map((fault, index) => {
    const own = gaps.filter(({ at, ms }) => at + ms > fault.at && !(at + ms > faults[index + 1]?.at));
    return Math.round(Math.max(0, ...own.map(({ ms }) => ms)));
  });
}

/**
 * @param {{defer: (cleanup: () => unknown) => void}} scope
 * @param {string[]} names The browser and the transport.
 * @param {{rounds?: string, keep?: string, "no-pixels"?: boolean}} options
 * @returns {Promise<object>}
 */
async function measure(scope, [browser, transport], { rounds = "5", keep, "no-pixels": noPixels }) {
  await enterFarNetwork(scope, 100, 2);
  if (transport === "websocket") {
    const chain = `chain udp_blocked { type filter hook input priority 0; iifname far ip protocol udp drop; }`;
    execFileSync("nft", [`table ip firewall { ${chain}; }`]);
  }
  const desktop = await startDesktop(scope);
  const stream = keepStream(scope);
  const fleet = await startStandbyFleet(scope, {
    relays: 4,
    encoderArgs: () => [...desktop.encoderArgs, "--audio-input", "lavfi:sine", ...stream.args()],
    front: (port) => `${farAddress}:${port}`,
  });
  await fleet.leader();
  const url = fleet.url.replace("127.0.0.1", farAddress);
  const running = await launch(scope, browser, { env: await startSoundServer(scope), sound: true });
  const tab = await Tab.open(running, url, { inPage: [watchSpeaker, ...(noPixels ? [] : [hashPictures])] });
  await tab.page.keyboard.press("Shift");
  await tab.watch(150);
  const quiet = { name: "no fault", at: Date.now() };
  await sleep(10_000);
  const faults = [quiet, ...(await inflict(fleet, tab, Number(rounds)))];
  const end = Date.now();

  const pictures = await tab.pictures();
  const sounds = await tab.page.evaluate(() => window.speaker.played);
  const holes = holesIn(sounds, quiet.at, end);
  const gaps = longestAfterEach(faults, gapsBetween(pictures, end));
  const silences = longestAfterEach(faults, holes);
  faults.forEach(({ name, carrier = "", hasSpare = true }, index) => {
    const cells = [
      `gap ${gaps[index]} ms`,
      `silence ${silences[index]} ms`,
      carrier,
      hasSpare ? "" : "no spare",
    ];
    console.log(name.padEnd(24), ...cells.map((cell) => cell.padEnd(16)));
  });
  await assertFaithful(fleet, tab);
  const displayed = noPixels ? undefined : await takeHashes(tab);
  const made = await fleet.events("made");
  for (const server of [...fleet.encoders, ...fleet.relays]) await server.run.stop("SIGINT");
  await desktop.page.close();
  if (keep) {
    cpSync(fleet.records, join(keep, "records"), { recursive: true });
    writeFileSync(join(keep, "seen.json"), JSON.stringify({ faults, pictures, sounds }));
  }
  const spread = (values, role) => {
    const own = values.filter((_, index) => faults[index].name.startsWith(role));
    return { p50: percentile(own, 0.5), max: Math.max(...own) };
  };
  const perSecond = (count) => Number(((1000 * count) / (end - quiet.at)).toFixed(1));
  const watched = pictures.filter(({ at }) => at > quiet.at);
  return {
    browser,
    transport,
    gap_ms: { quiet: gaps[0], relay: spread(gaps, "relay"), encoder: spread(gaps, "encoder") },
    holes: holes.length,
    silence_ms: {
      quiet: silences[0],
      relay: spread(silences, "relay"),
      encoder: spread(silences, "encoder"),
    },
    fps: perSecond(watched.length),
    made_fps: perSecond(
      new Set(
        made.filter(({ at_us }) => at_us > 1000 * quiet.at && at_us < 1000 * end).map(({ frame }) => frame),
      ).size,
    ),
    shared_keys: made.filter(({ frame_kind }) => frame_kind === "shared_key").length - 1,
    pictures: displayed?.length,
    wrong: displayed && (await wrongPictures(tab, displayed, stream)).length,
  };
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { rounds: { type: "string" }, keep: { type: "string" }, "no-pixels": { type: "boolean" } },
});
console.log(JSON.stringify(await withScope((scope) => measure(scope, positionals, values))));
