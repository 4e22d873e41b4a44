// What the presenter's page sends through each host, with the hosts played in made-up time.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const bundle = (file) =>
  execFileSync("esbuild", [
    fileURLToPath(new URL(`../src/presenter/${file}`, import.meta.url)),
    ...["--bundle", "--global-name=exported", "--log-level=error"],
  ]);
const script = bundle("sender/uplink.ts");
const chunk = (type, pieces) => ({ type, byteLength: 1166 * pieces, copyTo() {} });

/** Two paths to one encoder, which has no picture yet. */
function connect() {
  const [clock, sockets] = [{ ms: 1000, now: () => clock.ms }, []];
  class WebSocket {
    static OPEN = 1;
    readyState = 1;
    /** The index of each piece. */
    sent = [];
    constructor() {
      sockets.push(this);
    }
    send(message) {
      this.sent.push(Buffer.from(message).readUInt16LE(6));
    }
    tell(type, ...numbers) {
      const bytes = [type.charCodeAt(0), ...new Uint8Array(new Uint32Array(numbers).buffer)];
      this.onmessage({ data: new Uint8Array(bytes).buffer });
    }
    ackAll() {
      for (let acked = -1; acked < this.sent.length;) this.tell("A", (acked = this.sent.length));
    }
  }
  const globals = { WebSocket, performance: clock, Date: clock, EncodedAudioChunk: class {} };
  const uplink = new (runInNewContext(`${script}; exported.Uplink`, globals))(() => {});
  uplink.setHosts(["ws://one", "ws://two"]);
  const paths = [0, 2].map((first) => {
    uplink.tend();
    const [sound, pictures] = sockets.slice(first);
    sound.tell("E", 7, 0);
    return { sound, pictures };
  });
  return { uplink, clock, paths };
}

test("the paths share a large picture out, and one sends what the other was stuck with", () => {
  const { uplink, paths } = connect();
  const [well, stuck] = paths.map(({ pictures }) => pictures);
  uplink.sendPicture(chunk("key", 200), 0);
  assert.ok(stuck.sent.length > 0 && !stuck.sent.some((index) => well.sent.includes(index)));
  assert.ok(!uplink.wantsPicture);
  well.ackAll();
  assert.equal(new Set(well.sent).size, 200);
  assert.ok(uplink.wantsPicture && !uplink.wantsKey);
});

test("sound leaves while pictures wait, and a queue that delays it leaves fewer pictures in flight", () => {
  const { uplink, clock, paths } = connect();
  const [{ sound, pictures }] = paths;
  const roundTrip = (ms) => {
    const before = pictures.sent.length;
    uplink.sendSound({ ...chunk("key", 1), timestamp: 0 });
    clock.ms += ms;
    sound.tell("E", 7, 0);
    pictures.tell("A", before);
    sound.ackAll();
    return pictures.sent.length - before;
  };
  uplink.sendPicture(chunk("key", 1000), 0);
  const inFlight = [20, 20, 120, 120, 120, 120, 120, 120].map(roundTrip);
  assert.equal(sound.sent.length, 8);
  assert.ok(inFlight[1] > inFlight[0] && inFlight[0] > 30, `${inFlight}`);
  assert.equal(inFlight.at(-1), 8);
});

test("a still screen leaves no connection silent for the 30 s after which a host closes it", () => {
  const { uplink, clock, paths } = connect();
  clock.ms += 10_000;
  uplink.sendSound({ ...chunk("key", 1), timestamp: 0 });
  assert.deepEqual(
    paths.map(({ pictures }) => pictures.sent.length),
    [1, 1],
  );
});

test("a key is made only once a picture that the hosts had has not reached an encoder", () => {
  const { uplink, clock, paths } = connect();
  for (const type of ["key", "delta"]) uplink.sendPicture(chunk(type, 1), 0);
  const wantsKey = [0, 900, 200].map((ms) => {
    clock.ms += ms;
    paths[0].pictures.ackAll();
    paths[0].sound.tell("E", 7, 1);
    uplink.tend();
    return uplink.wantsKey;
  });
  assert.deepEqual(wantsKey, [false, false, true]);
});

test("a computer that has slept sends nothing more", () => {
  const { uplink, clock, paths } = connect();
  clock.ms += 13_000;
  for (const { sound } of paths) sound.tell("E", 7, 0);
  uplink.tend();
  uplink.sendSound({ ...chunk("key", 1), timestamp: 0 });
  uplink.sendPicture(chunk("key", 1), 0);
  assert.deepEqual(
    paths.flatMap(({ sound, pictures }) => [...sound.sent, ...pictures.sent]),
    [],
  );
  assert.ok(uplink.hasSlept);
});

test("a link is bad only if no host takes it", async () => {
  const fetch = async (url) =>
    url.startsWith("https://new")
      ? Response.json({ hosts: [], time_ms: 0 })
      : new Response("", { status: 403 });
  const { Lecture } = runInNewContext(`${bundle("lecture.ts")}; exported`, { fetch, AbortSignal });
  for (const other of ["https://new", "https://older"]) {
    const lecture = new Lecture(`#${"a".repeat(16)}.${"b".repeat(48)}`);
    await Object.assign(lecture, { news: {}, hosts: ["https://old", other] }).refresh();
    assert.equal(lecture.trouble, other === "https://new" ? undefined : "bad-link");
  }
});

async function newsAfter(...answers) {
  const fetch = async () => Response.json({ hosts: [], time_ms: 0, ...answers.shift() });
  const { Lecture } = runInNewContext(`${bundle("lecture.ts")}; exported`, { fetch, AbortSignal });
  const lecture = new Lecture(`#${"a".repeat(16)}.${"b".repeat(48)}`);
  Object.assign(lecture, { news: {}, hosts: ["https://host"] });
  while (answers.length > 0) await lecture.refresh();
  return lecture.news;
}

test("the booked end outlasts a host that knows only that the lecture is over", async () => {
  const { state, until, opens } = await newsAfter(
    { state: "planned", opens: 60, until: 3600 },
    { state: "ended" },
  );
  assert.deepEqual([state, until, opens], ["ended", 3600, undefined]);
});

test("a planned lecture's times outlast a host that has yet to ask for them", async () => {
  const planned = { state: "planned", opens: 60, starts: 660, until: 3600, follows: true };
  const { state, opens, starts, until, follows } = await newsAfter(planned, { state: "planned" });
  assert.deepEqual({ state, opens, starts, until, follows }, planned);
});
