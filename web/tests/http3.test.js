// A relay's UDP port speaks HTTP/3, so DNS or Alt-Svc may lead a browser there for the page too.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { launch, Tab } from "./rig/browser.js";
import { scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { makeFolder, sleep } from "./rig/processes.js";

/** Passes datagrams to a relay's port and back, and counts the answers. */
async function watchUdp(scope, port) {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  await once(socket, "listening");
  scope.defer(() => socket.close());
  const seen = { port: socket.address().port, answers: 0 };
  let browserPort;
  socket.on("message", (packet, from) => {
    if (from.port === port) seen.answers++;
    else browserPort = from.port;
    socket.send(packet, from.port === port ? browserPort : port, "127.0.0.1");
  });
  return seen;
}

scopedTest("a browser that asks a relay for a page over HTTP/3 turns to TCP", async (scope) => {
  const [chain, key] = ["chain", "key"].map((name) => `${makeFolder(scope)}/${name}.pem`);
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=relay -addext subjectAltName=IP:127.0.0.1";
  execFileSync("openssl", [...request.split(" "), "-out", chain, "-keyout", key], { stdio: "ignore" });
  const publicKey = new X509Certificate(readFileSync(chain)).publicKey.export({
    type: "spki",
    format: "der",
  });
  const fleet = await startFleet(scope, { relayArgs: ["--certificate", chain, "--private-key", key] });
  const udp = await watchUdp(scope, fleet.relays[0].viewer_port);
  const front = createServer({ cert: readFileSync(chain), key: readFileSync(key) }, (_, response) => {
    response.writeHead(200, { "Alt-Svc": `h3=":${udp.port}"`, Connection: "close" }).end("over TCP");
  }).listen(0, "127.0.0.1");
  await once(front, "listening");
  scope.defer(() => front.close());
  // These stand in for a public authority's signature. The last one forces nothing on the ports in use.
  const args = [
    `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`,
    "--webtransport-developer-mode",
    "--origin-to-force-quic-on=127.0.0.1:1",
  ];
  const browser = await launch(scope, "chromium", { args });
  const page = await browser.newPage();
  for (let visit = 0; visit < 8; visit++) {
    const response = await page.goto(`https://127.0.0.1:${front.address().port}/${visit}`);
    assert.deepEqual([response.status(), await response.text()], [200, "over TCP"]);
    await sleep(250);
  }
  assert.ok(udp.answers > 0, "the browser never tried HTTP/3");
  const tab = await Tab.open(browser, fleet.url.replace("http:", "https:"));
  assert.equal((await tab.watch()).carrier, "WebTransport");
});
