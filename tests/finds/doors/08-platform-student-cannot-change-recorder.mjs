#!/usr/bin/env node
// A student comes with a platform's short token, and plays a past lecture. The token ends, and then that recorder dies.
// CONTROL=1 gives the token an hour.
import { createHmac } from "node:crypto";
import { appendFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";

const checkout = resolve(process.argv[2], "../..");
const { browser, comesTrue, isControl, main, rig, sleep } = await import(`${checkout}/tests/finds/clients/kit.mjs`);
const { Rewinder } = await import(`${checkout}/web/tests/rig/replay.js`);
const secret = "p".repeat(40);

function token(seconds) {
  const claims = { aud: "holdfast", stream: "law", sub: "s1", exp: Math.round(Date.now() / 1000) + seconds };
  const text = [{ alg: "HS256" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${text}.${createHmac("sha256", secret).update(text).digest("base64url")}`;
}

await main(async (scope) => {
  const campus = await rig.startCampus(scope, { recorders: 2 });
  const section = `\n[access]\nplatform_secrets = ["${secret}"]\nplatform_audience = "holdfast"\n`;
  appendFileSync(join(dirname(campus.config), "hosts.toml"), section);
  for (const host of [...campus.relays, ...campus.recorders]) process.kill(host.run.pid, "SIGHUP");
  const { id, link } = await campus.book("law", { record: true, input: "lavfi:testsrc=s=320x180" });
  await sleep(80_000);
  await campus.run("lecture", "end", id);
  await sleep(15_000);

  const student = await Rewinder.open(await browser(scope), link.replace(/ticket=.*/, `ticket=${token(isControl ? 3600 : 15)}`));
  let used;
  student.page.on("request", (request) => (used = request.url().endsWith(".m4s") ? request.url() : used));
  await student.page.waitForSelector("#recordings button", { visible: true });
  await student.page.click("#recordings button");
  await student.untilAt(1);
  await student.page.keyboard.press("k");
  await sleep(50_000);
  await campus.recorders.find(({ url }) => used.startsWith(url)).run.stop("SIGKILL");
  student.seek(60).catch(() => undefined);
  const isThere = async () => (await student.video("currentTime")) > 55 && (await student.video("readyState")) > 1;
  const goesOn = await comesTrue(isThere, 30);
  const words = (await student.page.$eval("body", (body) => body.innerText)).replace(/\s+/g, " ");
  return [goesOn, `expected the page to go on from the other recorder; it ${goesOn ? "did" : `says: ${words}`}`];
});
