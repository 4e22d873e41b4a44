// Networks and browsers that break WebTransport.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, longestGapMs, sideBySide } from "./rig/checks.js";
import { cleanLink, lossyLink, startFleet } from "./rig/fleet.js";
import { makeFolder, sleep } from "./rig/processes.js";

const scopedTest = sideBySide(3);

function keepSessions() {
  self.sessions = [];
  self.WebTransport = class extends WebTransport {
    constructor(...args) {
      super(...args);
      self.sessions.push(this);
    }
  };
}

async function assertStaysOnWebSocket(fleet, tab) {
  await tab.until("WebSocket", async () => (await tab.status())?.carrier === "WebSocket");
  for (let second = 0; second < 5; second++) assert.equal((await tab.watch()).carrier, "WebSocket");
  await assertFaithful(fleet, tab);
}

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name} falls back to WebSocket where UDP is blocked`, async (scope) => {
    const fleet = await startFleet(scope, { link: [...cleanLink, "--udp-blocked"] });
    await assertStaysOnWebSocket(fleet, await Tab.open(await launch(scope, name), fleet.url));
  });
}

const brokenBrowsers = {
  "is missing": () => delete self.WebTransport,
  throws: () => {
    self.WebTransport = function () {
      throw new DOMException("blocked by policy", "SecurityError");
    };
  },
  "opens but carries nothing": () => {
    Object.defineProperty(WebTransportDatagramDuplexStream.prototype, "readable", {
      get: () => new ReadableStream(),
    });
  },
};
for (const [fault, inWorker] of Object.entries(brokenBrowsers)) {
  scopedTest(`it falls back if WebTransport ${fault}`, async (scope) => {
    const fleet = await startFleet(scope);
    await assertStaysOnWebSocket(fleet, await Tab.open(await launch(scope), fleet.url, { inWorker }));
  });
}

scopedTest("it falls back when UDP goes silent in mid-lecture, and returns when UDP does", async (scope) => {
  const fleet = await startFleet(scope, { link: cleanLink });
  const tab = await Tab.open(await launch(scope), fleet.url);
  const before = await tab.watch();
  assert.equal(before.carrier, "WebTransport");
  fleet.links("udp off");
  await assertStaysOnWebSocket(fleet, tab);
  fleet.links("udp on");
  await tab.until("WebTransport", async () => (await tab.status()).carrier === "WebTransport");
  const after = await tab.watch(90);
  assert.deepEqual([after.carrier, after.keys], ["WebTransport", before.keys]);
  await assertFaithful(fleet, tab);
});

scopedTest(
  "a viewer that joined while UDP was blocked for 2 s moves to WebTransport",
  async (scope, note) => {
    const fleet = await startFleet(scope, { link: cleanLink });
    fleet.links("udp off");
    const tab = await Tab.open(await launch(scope), fleet.url);
    assert.equal((await tab.watch(60)).carrier, "WebSocket");
    fleet.links("udp on");
    const since = Date.now();
    await tab.until("WebTransport", async () => (await tab.status()).carrier === "WebTransport");
    note(`it moved after ${Date.now() - since} ms`);
    assert.equal((await tab.watch(60)).keys, 1);
    await assertFaithful(fleet, tab);
    note(`the longest gap was ${longestGapMs(await tab.pictures(), since)} ms`);
  },
);

scopedTest("it leaves a WebTransport that is throttled", async (scope) => {
  const fleet = await startFleet(scope, { link: [...cleanLink, "--udp-mbps", 0.5] });
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.watch(60);
  await assertStaysOnWebSocket(fleet, tab);
  const since = Date.now();
  await tab.watch(150);
  const fps = 150_000 / (Date.now() - since);
  assert.ok(fps >= 28, `${fps} pictures a second`);
});

scopedTest("it falls back when large datagrams start to vanish", async (scope, note) => {
  const fleet = await startFleet(scope, { relays: 2, link: cleanLink });
  const tab = await Tab.open(await launch(scope), fleet.url);
  assert.equal((await tab.watch(90)).carrier, "WebTransport");
  const since = Date.now();
  fleet.links("udp-limit 1100");
  await assertStaysOnWebSocket(fleet, tab);
  note(`the longest gap was ${longestGapMs(await tab.pictures(), since)} ms`);
});

scopedTest("it reconnects when its session closes cleanly", async (scope) => {
  const fleet = await startFleet(scope);
  const tab = await Tab.open(await launch(scope), fleet.url, { inWorker: keepSessions });
  const before = await tab.watch();
  await tab.inWorker(() => self.sessions.forEach((session) => session.close()));
  assert.equal((await tab.watch(60)).supportCode, before.supportCode);
  await assertFaithful(fleet, tab);
});

const vpnLink = [...lossyLink, "--mtu-bytes", 1280];

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name}'s stream and its repairs fit a VPN's 1,280 bytes`, async (scope) => {
    const fleet = await startFleet(scope, { link: vpnLink });
    const tab = await Tab.open(await launch(scope, name), fleet.url);
    assert.equal((await tab.watch(90)).carrier, "WebTransport");
    await assertFaithful(fleet, tab);
  });
}

scopedTest("Chromium keeps to WebTransport on the lecture's far link", async (scope) => {
  const scenario = fileURLToPath(new URL("../../scenarios/lecture.json", import.meta.url));
  const fleet = await startFleet(scope, { link: ["--scenario", scenario, "--link", "far"] });
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.until("WebTransport", async () => (await tab.status())?.carrier === "WebTransport");
  await tab.watch(90);
  await assertFaithful(fleet, tab);
});

scopedTest("it falls back on a path too narrow for the browser's own handshake", async (scope) => {
  const fleet = await startFleet(scope, { link: [...cleanLink, "--mtu-bytes", 1200] });
  await assertStaysOnWebSocket(fleet, await Tab.open(await launch(scope), fleet.url));
});

scopedTest("a NAT that changes the viewer's port costs no key frame", async (scope, note) => {
  const fleet = await startFleet(scope, { link: cleanLink });
  const tab = await Tab.open(await launch(scope), fleet.url);
  const before = await tab.watch(90);
  const since = Date.now();
  fleet.links("rebind");
  const after = await tab.watch(90);
  assert.deepEqual([after.keys, after.carrier], [before.keys, "WebTransport"]);
  await assertFaithful(fleet, tab);
  note(`the longest gap was ${longestGapMs(await tab.pictures(), since)} ms`);
});

scopedTest("viewers stay, rejoin and join while a pinned certificate rotates", async (scope) => {
  const fleet = await startFleet(scope, { relayArgs: ["--certificate-term-s", 3] });
  const pins = async () =>
    (await (await fetch(`${fleet.url}join`)).json()).contacts[0].split("#")[1].split(",");
  const browser = await launch(scope);
  const early = await Tab.open(browser, fleet.url, { inWorker: keepSessions });
  await early.watch();
  const first = await pins();
  await early.until("all pins to change", async () => (await pins()).every((pin) => !first.includes(pin)));
  await early.watch();
  await early.inWorker(() => self.sessions.forEach((session) => session.close()));
  await sleep(500);
  assert.equal((await early.watch()).carrier, "WebTransport");
  assert.equal((await (await Tab.open(browser, fleet.url)).watch()).carrier, "WebTransport");
});

scopedTest(
  "with certificate files the page is on HTTPS, and both transports work with no pin",
  async (scope) => {
    const [chain, key] = ["chain", "key"].map((name) => `${makeFolder(scope)}/${name}.pem`);
    const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=relay -addext subjectAltName=IP:127.0.0.1";
    execFileSync("openssl", [...request.split(" "), "-out", chain, "-keyout", key], { stdio: "ignore" });
    const publicKey = new X509Certificate(readFileSync(chain)).publicKey.export({
      type: "spki",
      format: "der",
    });
    const trusted = createHash("sha256").update(publicKey).digest("base64");
    // These stand in for a public authority's signature, for this one key.
    const args = [`--ignore-certificate-errors-spki-list=${trusted}`, "--webtransport-developer-mode"];

    const fleet = await startFleet(scope, {
      link: cleanLink,
      relayArgs: ["--certificate", chain, "--private-key", key],
    });
    const tab = await Tab.open(
      await launch(scope, "chromium", { args }),
      fleet.url.replace("http:", "https:"),
    );
    assert.equal((await tab.watch()).carrier, "WebTransport");
    fleet.links("udp off");
    await assertStaysOnWebSocket(fleet, tab);
  },
);
