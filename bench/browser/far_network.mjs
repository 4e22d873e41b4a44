// A network of a benchmark's own, in which loopback also has a far address.
import { spawnSync } from "node:child_process";
import { networkInterfaces } from "node:os";
import { fileURLToPath } from "node:url";
import { start } from "../../web/tests/rig/processes.js";

export const farAddress = "127.9.0.2";

/**
 * Call it first: unless no interface is up, it runs the program again in a new namespace, and does not return.
 * @param {{defer: (cleanup: () => unknown) => void}} scope
 * @param {number} roundTripMs
 * @param {number} lossPercent
 * @returns {Promise<void>}
 */
export async function enterFarNetwork(scope, roundTripMs, lossPercent) {
  if (Object.keys(networkInterfaces()).length > 0) {
    const inside = ["--map-root-user", "--net", ...process.argv];
    process.exit(spawnSync("unshare", inside, { stdio: "inherit" }).status ?? 1);
  }
  const script = fileURLToPath(new URL("far_link.py", import.meta.url));
  await start(scope, script, [roundTripMs, lossPercent]).firstLine;
}
