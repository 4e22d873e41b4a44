// Plays another device in any engine: the player is served with a prelude before each of its scripts.
import { once } from "node:events";
import { createServer, get } from "node:http";
import { buffer } from "node:stream/consumers";
import { gzipSync } from "node:zlib";
import { launch, observe, Tab } from "./browser.js";
import { launchWebKit } from "./webkit.js";
import { withoutHash } from "./site.js";
import { closeWith } from "./processes.js";

// These three run in the page and in its Workers.
export function withoutAv1() {
  if (!self.VideoDecoder) return;
  const { configure } = VideoDecoder.prototype;
  VideoDecoder.prototype.configure = function (config) {
    configure.call(this, { ...config, codec: "none" });
  };
}

export function asSafariBefore26() {
  for (const name of ["WebTransport", "AudioDecoder", "AudioData", "EncodedAudioChunk"]) delete self[name];
  delete self.MediaStreamTrackGenerator;
}

export function withoutWebCodecs() {
  for (const name of ["VideoDecoder", "VideoFrame", "EncodedVideoChunk", "AudioDecoder"]) delete self[name];
}

/** Runs in the decoder's Worker: each picture takes `self.slowness` times as long. */
export function slowDecoder() {
  let startedAt;
  addEventListener("message", () => (startedAt = performance.now()));
  const { postMessage } = self;
  self.postMessage = (...args) => {
    const doneAt = startedAt + self.slowness * (performance.now() - startedAt);
    while (performance.now() < doneAt);
    postMessage(...args);
    startedAt = performance.now();
  };
}

/** On a busy machine Node's `fetch` may still be unpacking when the relay closes the idle connection, and then fails. */
async function download(url) {
  const [answer] = await once(get(url, { agent: false }), "response");
  return { status: answer.statusCode, headers: answer.headers, bytes: await buffer(answer) };
}

/** A prelude is a function or a line of script. `fetched` lists the paths that were asked for. */
async function serveWithPreludes(scope, relayUrl, preludes) {
  const fetched = [];
  const server = createServer(async (request, response) => {
    fetched.push(withoutHash(request.url));
    const answer = await download(new URL(request.url, relayUrl)).catch(() => ({
      status: 502,
      headers: {},
      bytes: Buffer.alloc(0),
    }));
    const scripts = (preludes[withoutHash(request.url)] ?? []).map((each) =>
      each.call ? `(${each})();` : each,
    );
    const kept = ["content-type", "content-security-policy"].map((name) => [
      name,
      answer.headers[name] ?? "",
    ]);
    response.writeHead(answer.status, { ...Object.fromEntries(kept), "content-encoding": "gzip" });
    const body = [Buffer.from(scripts.join("\n")), answer.bytes];
    response.end(gzipSync(Buffer.concat(body)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  closeWith(scope, server);
  return { port: server.address().port, fetched };
}

/** `open(url)` gives a Tab. */
export async function startEngine(scope, engine, options) {
  if (engine === "webkit") return launchWebKit(scope);
  const browser = await launch(scope, engine, options);
  return {
    pid: browser.process().pid,
    async open(url) {
      const page = await browser.newPage();
      await page.goto(url, { timeout: 120_000 });
      return new Tab(page);
    },
  };
}

export async function openAsDevice(scope, engine, relayUrl, scripts = {}) {
  const { everywhere = [], inPage = [], inWorker = [], inDecoder = [], host = "127.0.0.1" } = scripts;
  const { port, fetched } = await serveWithPreludes(scope, relayUrl, {
    "/player.js": [observe, ...everywhere, ...inPage],
    "/worker.js": [...everywhere, ...inWorker],
    "/decoder.js": [...everywhere, ...inDecoder],
  });
  return Object.assign(await engine.open(`http://${host}:${port}/`), { fetched });
}
