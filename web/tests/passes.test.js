// A page whose link has run out goes on by its pass.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const expired = [403, { code: "expired" }];

/** `serve` takes a path and a ticket, and gives a status and a body. */
function load(file, memory, serve) {
  const source = fileURLToPath(new URL(`../src/${file}`, import.meta.url));
  return runInNewContext(`${execFileSync("esbuild", [source, "--bundle", "--global-name=page"])}; page`, {
    AbortSignal,
    URLSearchParams,
    console,
    performance,
    location: { hash: "#ticket=token", search: "", origin: "https://relay.example.edu" },
    history: { state: memory, replaceState() {} },
    async fetch(address) {
      const url = new URL(address, "https://relay.example.edu/");
      const [status, body] = serve(url.pathname, url.searchParams.get("ticket"));
      return new Response(JSON.stringify(body), { status });
    },
  });
}

test("a student who came early waits with the pass, and is let in with it", async () => {
  const early = [403, { code: "not_yet_valid" }];
  let answers = { token: [403, { code: "not_yet_valid", ticket: "pass" }] };
  const { Joiner } = load("page/join.ts", {}, (_, ticket) => answers[ticket]);
  const joiner = new Joiner();
  assert.equal((await joiner.join()).denial, "ticketEarly");
  answers = { token: expired, pass: early };
  assert.equal((await joiner.join()).denial, "ticketEarly");
  answers.pass = [200, { stream: "physics", contacts: ["relay.example.edu:443"] }];
  assert.equal((await joiner.join()).outcome, "invited");
});

test("the last lecture's tab, reloaded before the next has opened, waits for it", async () => {
  const answers = { token: [403, { code: "not_yet_valid" }], old: [410, { code: "ended" }] };
  const { Joiner } = load("page/join.ts", { pass: "old" }, (_, ticket) => answers[ticket]);
  assert.equal((await new Joiner().join()).denial, "ticketEarly");
  answers.token = expired;
  assert.equal((await new Joiner().join()).outcome, "ended");
});

test("a student whose relay has not caught up is not denied, and is invited once it has", async () => {
  let answer = [503, { code: "behind" }];
  const joiner = new (load("page/join.ts", {}, () => answer).Joiner)();
  assert.equal((await joiner.join()).outcome, "unreachable");
  answer = [200, { stream: "physics", contacts: ["relay.example.edu:443"] }];
  assert.equal((await joiner.join()).outcome, "invited");
});

test("the recording is found by the pass", async () => {
  const { findRecordings } = load("replay/catalogue.ts", { pass: "pass" }, (path, ticket) => {
    if (path === "/recorders") return [200, { recording: true, recorders: ["https://tape.example.edu"] }];
    return ticket === "pass" ? [200, { recordings: [{ lecture: "1", seconds: 9, url: "/copy/" }] }] : expired;
  });
  assert.equal((await findRecordings([])).copies[0]?.url, "https://tape.example.edu/copy/");
});

test("a student whose token has ended finds the other recorder's copy by the first one's pass", async () => {
  const recordings = [{ lecture: "1", seconds: 60, url: "/replay/1/replay-pass/1/" }];
  let valid = "token";
  const { findRecordings } = load("replay/catalogue.ts", {}, (path, ticket) => {
    if (path === "/recorders") return [200, { recorders: ["https://recorder.example.edu"] }];
    return ticket === valid ? [200, { recordings }] : expired;
  });
  assert.equal((await findRecordings([])).copies.length, 1);
  valid = "replay-pass";
  assert.equal((await findRecordings([], "1")).copies.length, 1);
});
