// Times the fleet page, `status`, `doctor` and the metrics on a real control service, with 100 mock hosts and the
// 400 mock encoders of 200 live lectures. 1,000 more are planned. SCREENSHOTS=FOLDER keeps pictures of the page.
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { startServer } from "../../web/tests/rig/fleet.js";
import { FleetPage } from "../../web/tests/rig/fleet_page.js";
import { freePort, holdfast, makeFolder, runToEnd, sleep, withScope } from "../../web/tests/rig/processes.js";
import { createHmac } from "node:crypto";

const [RELAYS, AGENTS, LIVE] = [70, 30, 200];
const SUBJECTS = ["Physics", "Algebra", "Law", "Botany", "History", "Anatomy", "Economics", "Music"];
const inMinutes = (minutes) => new Date(Date.now() + minutes * 60_000).toISOString().replace(/:\d+\.\d+/, "");
const count = (length) => Array.from({ length }, (_, index) => index + 1);

function timetable() {
  const row = (hour, n) => {
    const subject = SUBJECTS[n % SUBJECTS.length];
    const times = [inMinutes(60 * hour - 80), inMinutes(60 * hour - 25)];
    return [
      `${subject.toLowerCase()}-${100 + n}`,
      ...times,
      `${subject}: part ${n}`,
      Math.ceil(3000 / n),
    ].join();
  };
  return [
    "stream,from,until,title,class_size",
    ...count(6).flatMap((hour) => count(LIVE).map((n) => row(hour, n))),
  ];
}

function summaryOf({ stream, class_size }, leads) {
  const text =
    "The source is disconnected. Check the lecturer's machine and its link. It may have to call again.";
  const findings = ["students", "source", "encoder", "relays", "links", "capacity"].map((area) =>
    area === "source" && stream.endsWith("42") ? { area, level: "bad", text } : { area, level: "good", text },
  );
  const figures = {
    term: 1,
    oldest_news_ms: 300,
    freezes: 0,
    refusals: 0,
    viewers: Math.round(0.8 * class_size),
  };
  return {
    stream,
    leads,
    has_begun: true,
    source: "live",
    servers_well: true,
    ...figures,
    findings,
    ailing_relays: [],
  };
}

await withScope(async (scope) => {
  const [folder, port] = [makeFolder(scope), await freePort()];
  const config = join(folder, "holdfast.toml");
  const run = async (...args) => (await runToEnd(scope, holdfast, [...args, "--config", config])).text;
  await run(
    "init",
    "--control",
    `127.0.0.1:${port}`,
    "--agent",
    "127.0.0.1",
    "--relay",
    `127.0.0.1:${await freePort()}`,
  );
  const setting = (key) => new RegExp(`\\n${key} = "(.*)"`).exec(readFileSync(config, "utf8"))[1];
  const proof = (key) => createHmac("sha256", setting(key)).update("host reports").digest("hex");
  const headers = {
    Authorization: `Bearer ${setting("admin_token")}`,
    "X-Holdfast-Command": proof("secret"),
    "X-Holdfast-Inputs": proof("input_secret"),
  };
  const call = async (path, body) =>
    (
      await fetch(`http://127.0.0.1:${port}${path}`, {
        headers,
        ...(body && { method: "POST", body: JSON.stringify(body) }),
      })
    ).text();
  const control = await startServer(scope, ["control", "--config", config, "--state-dir", folder]);

  const ipOf = (n) => `127.${n}.${port >> 8}.${port & 255}`;
  const host = (kind, n, offer, more) => ({
    offer: {
      id: `${kind}-${n}`,
      site: ["north", "south", "east"][n % 3],
      address: `${ipOf(n)}:7500`,
      ...offer,
    },
    ...{ version: "0.6.0", life: 1, encoders: [], ...more },
  });
  const agents = count(AGENTS).map((n) => host("agent", n, { encoders: 16, ports: 256 }, { used: 9 }));
  const relays = count(RELAYS).map((n) =>
    host(
      "relay",
      n,
      { contact: `relay${n}.example.edu:443`, max_viewers: 500, egress_mbps: 5000, threads: 2 },
      { viewers: 200, used: 460 },
    ),
  );
  const hosts = new Set([...agents, ...relays]);
  const reporting = (async () => {
    for (; hosts.size > 0; await sleep(400)) {
      const { revision } = JSON.parse(await call("/hosts"));
      await Promise.all([...hosts].map((each) => call("/reports", { ...each, revision, kept: revision })));
    }
  })();
  scope.defer(() => (hosts.clear(), reporting));
  await sleep(3000);
  writeFileSync(join(folder, "day.csv"), timetable().join("\n"));
  console.log(await run("lecture", "add", "--csv", join(folder, "day.csv")));
  await sleep(3000);
  for (const lecture of JSON.parse(await call("/lectures")).lectures) {
    lecture.plan?.agents.forEach((n, slot) => {
      const { encoders } = agents[n - 1];
      const own = { lecture: lecture.lecture, slot, port: 7500 + 2 * encoders.length, leads: slot === 0 };
      encoders.push({ ...own, wanted: true, holds_slot: true, ready: true, source: true });
      const server = createServer((_, response) =>
        response.end(JSON.stringify(summaryOf(lecture, own.leads))),
      );
      server.listen(own.port, ipOf(n)).unref();
    });
  }
  await sleep(5000);

  const cpuSeconds = () =>
    readFileSync(`/proc/${control.pid}/stat`, "utf8")
      .split(" ")
      .slice(13, 15)
      .reduce((sum, ticks) => sum + ticks / 100, 0);
  const before = cpuSeconds();
  await sleep(10_000);
  console.log(`control: ${((cpuSeconds() - before) / 10).toFixed(2)} cores`);
  const jobs = {
    "/status": () => call("/status"),
    "/metrics": () => call("/metrics"),
    status: () => run("status"),
    "status --all": () => run("status", "--all"),
    doctor: () => run("doctor"),
  };
  for (const [name, job] of Object.entries(jobs)) {
    const began = performance.now();
    let text;
    for (let round = 0; round < 10; round++) text = await job();
    console.log(
      `${name}: ${((performance.now() - began) / 10).toFixed(0)} ms, ${text.length} bytes, ${text.split("\n").length} lines`,
    );
  }

  hosts.delete(relays[16]);
  const page = await FleetPage.show(scope, `admin:${setting("admin_token")}@127.0.0.1:${port}`, {
    width: 1360,
    height: 1150,
  });
  await page.expect("relay-17", "Down");
  await page.screenshot("campus-page");
  console.log(await run("status"));
  for (const state of ["folded", "with every row"]) {
    const busy = async () => (await page.page.metrics()).TaskDuration;
    const from = await busy();
    await sleep(5000);
    console.log(`the page, ${state}: ${(((await busy()) - from) * 200).toFixed(0)} ms of each second`);
    await page.page.$$eval(".list button", (buttons) => buttons.forEach((button) => button.click()));
  }
  await page.page.setViewport({ width: 390, height: 2600, isMobile: true });
  await page.expect("relay-17", "Down");
  await page.screenshot("campus-page-phone");
});
