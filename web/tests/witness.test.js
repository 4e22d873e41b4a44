// What the page concludes from the core's status and the join endpoint's answers, in made-up time.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const script = execFileSync("esbuild", ["--bundle", "--global-name=exported", "--log-level=error"], {
  cwd: fileURLToPath(new URL("../src/page", import.meta.url)),
  input: 'export { Joiner } from "./join"; export { Witness } from "./witness";',
});

const invitation = (more) => () => Response.json({ stream: "lecture", contacts: ["a:1", "b:1"], ...more });
const closedPort = () => Promise.reject(new TypeError("Failed to fetch"));
const full = { state: "refused", refusal: "seats", seated: false };

/** Each step takes 4 s, and gives the state that the page then shows. */
function openPage() {
  let nowMs = 1000;
  const counts = { receivedBytes: 0, framesVerified: 0 };
  const world = {
    AbortSignal,
    URL,
    URLSearchParams,
    console: { warn() {} },
    document: { addEventListener() {} },
    history: { replaceState() {} },
    location: new URL("https://a:1/?ticket=x"),
    navigator: { onLine: true },
    performance: { now: () => nowMs },
  };
  const { Joiner, Witness } = runInNewContext(`${script}; exported`, world);
  const hasPicture = () => counts.framesVerified > 0;
  const witness = new Witness({ hasPicture, isFresh: hasPicture, isDecoderSlow: () => false }, {});
  const joiner = new Joiner();
  return {
    hear(status) {
      nowMs += 4000;
      counts.receivedBytes += 100;
      if (status.state === "live") counts.framesVerified += 1;
      witness.onStatus({ seated: true, retryInMs: 5000, delayMs: 200, shiftMs: 0, ...counts, ...status });
      return witness.situation().state;
    },
    async join(answer, afterMs = 4000) {
      nowMs += afterMs;
      world.fetch = async (url) => answer(url);
      witness.onAnswer(await joiner.join());
      return witness.situation().state;
    },
  };
}

function pageThatSawTheEnd() {
  const page = openPage();
  assert.equal(page.hear({ state: "live" }), "live");
  assert.equal(page.hear({ state: "ended" }), "ended");
  return page;
}

test("the end outlasts the servers", async () => {
  const page = pageThatSawTheEnd();
  assert.equal(page.hear({ state: "refused", refusal: "unavailable", seated: false }), "ended");
  assert.equal(await page.join(closedPort, 20_000), "ended");
});

test("the end does not hide that the next lecture is full", async () => {
  const page = pageThatSawTheEnd();
  await page.join(invitation());
  assert.equal(page.hear(full), "full");
});

test("the end does not hide that the link no longer works", async () => {
  const denial = () => Response.json({ code: "expired" }, { status: 403 });
  assert.equal(await pageThatSawTheEnd().join(denial), "ticketExpired");
});

test("the end does not hide that the next lecture has yet to start", () => {
  assert.equal(pageThatSawTheEnd().hear({ state: "notStarted" }), "notStarted");
  const page = pageThatSawTheEnd();
  assert.equal(page.hear({ state: "sourceDisconnected" }), "notStarted");
  page.hear({ state: "live" });
  assert.equal(page.hear({ state: "sourceDisconnected" }), "sourceDisconnected");
});

test("a page with no seat learns of the end, and of the next lecture, from the join endpoint", async () => {
  const page = openPage();
  assert.equal(page.hear(full), "full");
  assert.equal(await page.join(invitation({ ended: true })), "ended");
  assert.equal(page.hear(full), "ended");
  assert.equal(await page.join(invitation()), "full");
});

test("a page with a seat believes its stream, and not a relay that is behind", async () => {
  const page = openPage();
  page.hear({ state: "live" });
  assert.equal(await page.join(invitation({ ended: true }), 0), "live");
});

for (const status of [200, 511]) {
  test(`a sign-in page with the status ${status} is named, whichever relay is asked`, async () => {
    const page = openPage();
    await page.join(invitation());
    const portal = (url) =>
      url.startsWith("join")
        ? new Response("<h1>Welcome</h1>", { status, headers: { "content-type": "text/html" } })
        : closedPort();
    for (let turn = 0; turn < 4; turn++) assert.equal(await page.join(portal), "signIn");
    assert.equal(await page.join(closedPort), "turnedAway");
  });
}

test("the error page of a proxy before a dead relay is no sign-in page", async () => {
  const error = () => new Response("<h1>502</h1>", { status: 502, headers: { "content-type": "text/html" } });
  assert.equal(await openPage().join(error), "turnedAway");
});
