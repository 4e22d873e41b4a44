// The fleet page over real faults, and the ticket check of WebTransport.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { scopedTest } from "./rig/checks.js";
import { lossyLink, startEncoder, startFleet, startRelay } from "./rig/fleet.js";
import { FleetPage } from "./rig/fleet_page.js";
import { makeClapper } from "./rig/media.js";
import { freePort, holdfast, start, until } from "./rig/processes.js";

scopedTest("it tells bad Wi-Fi from a bad relay from a bad source", async (scope) => {
  const input = `srt://127.0.0.1:${await freePort()}`;
  const encoder = await startEncoder(scope, ["--input", `${input}?mode=listener`]);
  const tab = await FleetPage.show(scope, `127.0.0.1:${encoder.admin_port}`);
  await tab.expectFinding("source", "warning", "Waiting");
  await tab.expectFinding("relays", "bad", "No relay");

  const clip = ["-re", "-stream_loop", -1, "-i", await makeClapper(scope, 12)];
  const presenter = start(scope, "ffmpeg", [...clip, "-c:v", "copy", "-f", "mpegts", input]);
  const site = "<img src=x><b>north</b>";
  const link = ["--loss-pct", 12, ...lossyLink.slice(2)];
  const relay = await startRelay(scope, encoder.fleet_port, 7, { link, relayArgs: ["--site", site] });
  await tab.expectFinding("source", "(good|warning)", "(Live|skips)");
  await Tab.open(await launch(scope), relay.url);
  await tab.expectFinding("links", "(warning|bad)", "1 of 1 viewer on poor");
  await tab.expectFinding("relays", "good", "1 relay attached");
  assert.ok((await tab.text("relays")).includes(site));
  assert.equal(await tab.page.$("#relays img, #relays b"), null);

  await startRelay(scope, encoder.fleet_port, 8);
  await tab.expectFinding("relays", "good", "2 relays attached");
  await relay.stop("SIGKILL");
  await tab.expectFinding("relays", "warning", "Relay 7 .down");
  await presenter.stop();
  await tab.expectFinding("source", "bad", "disconnected");
  await tab.screenshot("fleet-faults");

  await encoder.stop();
  await until("old figures to be marked", async () => /does not answer/.test(await tab.text("freshness")));
  assert.deepEqual(await tab.seen("errors"), []);
});

scopedTest("it opens with the admin token as the password, and not without", async (scope) => {
  const token = await start(scope, holdfast, ["secret"]).firstLine;
  const args = ["encoder", "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"];
  const encoder = start(scope, holdfast, args, { env: { HOLDFAST_FLEET_ADMIN_TOKEN: token } });
  const place = `127.0.0.1:${JSON.parse(await encoder.firstLine).admin_port}`;
  assert.equal((await fetch(`http://${place}/`)).status, 401);
  const tab = await FleetPage.show(scope, `admin:${token}@${place}`);
  await tab.expectFinding("source", "good", "Live");
  assert.ok(await tab.page.$("#demo[hidden]"));
});

scopedTest("every column of the relays is in view", async (scope) => {
  const encoder = await startEncoder(scope);
  const site = "natural-sciences-building-north";
  await startRelay(scope, encoder.fleet_port, 12, { relayArgs: ["--site", site] });
  const tab = await FleetPage.show(scope, `127.0.0.1:${encoder.admin_port}`);
  await tab.expect("relay-12", "Good .*encoder");
  for (const width of [768, 1024, 1200, 1280]) {
    await tab.page.setViewport({ width, height: 768 });
    const hidden = await tab.page.$eval("#fleet", (table) => table.scrollWidth - table.clientWidth);
    assert.equal(hidden, 0, `at ${width} px`);
    await tab.screenshot(`fleet-table-${width}`);
  }
});

scopedTest("the demo's buttons cause faults that it shows", async (scope) => {
  const demo = start(scope, holdfast, ["demo", "--synthetic", "--viewers", 12], { stopSignal: "SIGINT" });
  let url;
  demo.lines.on("line", (line) => (url ??= /Fleet page +(\S+)/.exec(line)?.[1]));
  await until("the demo", () => url);
  const tab = await FleetPage.show(scope, new URL(url).host);
  await tab.expectFinding("lectures", "good", "3 live");
  await tab.page.click("button::-p-text(Stall a viewer)");
  await tab.expect("outcome", 'In the lecture "networks"');
  assert.match(await tab.page.$eval("#outcome a", (link) => link.href), /lecture\?stream=networks$/);
  await Promise.all([tab.page.waitForNavigation(), tab.page.locator("#now a::-p-text(networks)").click()]);
  const press = async (label, outcome) => {
    await tab.page.click(`button::-p-text(${label})`);
    const read = () => tab.text("outcome");
    await until(`the outcome of ${label}`, async () => outcome.test(await read()), read);
  };
  await tab.expectFinding("links", "\\w+", "of 12 viewers");
  await tab.expect("charts", "12 keeping up");
  await press("Stall a viewer", /runs no code.*"Viewers behind"/);
  await tab.expect("charts", "Viewers behind peak \\d+ [1-9] stalled");
  await tab.screenshot("fleet-stalled-viewer");
  await tab.expect("charts", "12 keeping up Viewers behind peak \\d+ 0 stalled");
  await press("Add loss", /loses/);
  await tab.expectFinding("links", "(warning|bad)", "([7-9]|1[0-2]) of 12 viewers on poor");
  await press("join storm", /join/);
  await tab.expectFinding("links", "\\w+", "of ([2-9]\\d|1\\d\\d) viewers");
  await press("Kill a relay", /killed/);
  await tab.expectFinding("relays", "(warning|bad)", "Relay \\d .(down|restarted)");
  const [standby] = /Encoder \d/.exec(await tab.text("other"));
  await press("Kill the standby", new RegExp(`${standby} is killed`));
  await tab.expectFinding("encoder", "(warning|bad)", "Encoder \\d leads");
  assert.deepEqual(await tab.seen("errors"), []);
});

/** Runs in the page. */
async function opens(contact, ticket) {
  const [place, pins] = contact.split("#");
  const decode = (pin) =>
    Uint8Array.from(atob(pin.replace(/-/g, "+").replace(/_/g, "/")), (c) => c.charCodeAt(0));
  const serverCertificateHashes = pins
    .split(",")
    .map((pin) => ({ algorithm: "sha-256", value: decode(pin) }));
  const session = new WebTransport(`https://${place}/watch?ticket=${ticket}`, { serverCertificateHashes });
  session.closed.catch(() => {});
  return session.ready.then(
    () => true,
    () => false,
  );
}

scopedTest("WebTransport refuses each bad ticket", async (scope) => {
  const makeKey = async () => ({
    HOLDFAST_ACCESS_SIGNING_KEYS: await start(scope, holdfast, ["secret"]).firstLine,
  });
  const own = await makeKey();
  const ticket = (env, ...args) => start(scope, holdfast, ["ticket", "--bare", ...args], { env }).firstLine;
  const { url, relays } = await startFleet(scope, {
    relayEnv: own,
    relayArgs: ["--admin-listen", "127.0.0.1:0"],
  });
  const { page } = await Tab.open(await launch(scope), url);
  assert.equal(await page.evaluate(opens, relays[0].contact, await ticket(own)), true);
  const refusals = async (reason) => {
    const metrics = await (await fetch(`http://127.0.0.1:${relays[0].admin_port}/metrics`)).text();
    return Number(new RegExp(`reason="${reason}"} (\\d+)`).exec(metrics)[1]);
  };
  const bad = {
    expired: await ticket(own, "--from", "2020-01-01T09:00Z"),
    forged: await ticket(await makeKey()),
    wrong_stream: await ticket(own, "--stream", "seminar"),
    missing: "",
  };
  for (const [reason, text] of Object.entries(bad)) {
    const before = await refusals(reason);
    assert.equal(await page.evaluate(opens, relays[0].contact, text), false, reason);
    assert.ok((await refusals(reason)) > before, reason);
  }
});
