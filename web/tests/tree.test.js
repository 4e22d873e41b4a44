// The fleet page and `status` over a tree of real relays, most of which the encoder does not feed.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { postCaption } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { startRelay } from "./rig/fleet.js";
import { FleetPage, runStatus } from "./rig/fleet_page.js";
import { freePort, holdfast, makeFolder, sleep, start, until } from "./rig/processes.js";

const size = Number(process.env.RELAYS ?? 75);

scopedTest(
  `each of ${size} relays has one state, through a restart of the encoder and deaths`,
  async (scope) => {
    const [port, admin] = [await freePort(), `127.0.0.1:${await freePort()}`];
    const ids = Array.from({ length: size }, (_, id) => id);
    const config = join(makeFolder(scope), "fleet.toml");
    writeFileSync(config, ids.map((id) => `[relays.${id}]\n`).join(""));
    const listen = ["--listen", `127.0.0.1:${port}`, "--admin-listen", admin];
    const status = (...args) => runStatus(scope, "--config", config, "--admin", admin, ...args);
    const behindHubs = async () =>
      JSON.parse((await status("--json")).text).relays.filter(({ parent }) => typeof parent === "number");

    // The first encoder lists no relay, and sees the fleet grow until it regroups as a tree.
    const encoder = start(scope, holdfast, ["encoder", ...listen]);
    await encoder.firstLine;
    const relays = [await startRelay(scope, port, 0)];
    const page = await FleetPage.show(scope, admin);
    await sleep(5000);
    for (const id of ids.slice(1)) relays.push(await startRelay(scope, port, id));
    await sleep(8000);
    await page.expectFinding("relays", "good", ` ${size} relays attached`);
    await encoder.stop("SIGKILL");
    await page.expect("freshness", "does not answer");
    await start(scope, holdfast, ["encoder", "--config", config, ...listen]).firstLine;
    await page.expect("freshness", "Live");
    await page.expectFinding("relays", "good", ` ${size} relays attached`);
    await sleep(12_000);
    await page.expectFinding("encoder", "warning", "restarted during the lecture");
    assert.deepEqual(await page.blamedBeside("source-finding", "encoder-finding"), []);
    assert.equal((await page.page.$$("#relays tr")).length, size);
    assert.equal((await status()).code, 0);

    const leaves = await until("a tree", async () => (await behindHubs()).length > 3 && behindHubs());
    const post = () => postCaption(relays[leaves[0].id].url, "hello", { "Idempotency-Key": "1" });
    await until("a caption to come back down the tree", async () => (await post()).status === 200);
    const dead = [leaves[0].id, leaves[1].id, leaves.at(-1).parent];
    await Promise.all(dead.map((id) => relays[id].stop("SIGKILL")));
    for (const id of dead) await page.expectFinding("relays", "warning", `(Relay|relays|,) ${id}[ ,.]`);
    // Longer than any fault that is over stays on show.
    await sleep(65_000);
    await page.screenshot("fleet-tree");
    const blamed = await page.blamedBeside(
      "source-finding",
      "relays-finding",
      ...dead.map((id) => `relay-${id}`),
    );
    assert.deepEqual(
      blamed.filter(([, words]) => !words.includes("restarted during the lecture")),
      [],
    );
    await page.expectFinding("encoder", "good", "");
    const { code, text } = await status();
    assert.equal(code, 1);
    assert.deepEqual(
      [text.match(/^ +\d+ +down /gm).length, text.match(/^ +\d+ +good /gm).length],
      [3, size - 3],
    );

    for (const id of dead) await startRelay(scope, port, id);
    assert.equal((await status("--wait", 40)).code, 0);
  },
);
