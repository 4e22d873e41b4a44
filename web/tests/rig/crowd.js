// Simulated viewers on real connections.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { holdfast, makeFolder, start } from "./processes.js";

const lecture = JSON.parse(readFileSync(new URL("../../../scenarios/lecture-small.json", import.meta.url)));
const { wired } = lecture.links;
const losing = (leg) => ({ ...leg, loss: { model: "bernoulli", pct: [12, 12] } });
const links = {
  wired,
  lossyTcp: {
    ...wired,
    udp_blocked: true,
    rtt_ms: [140, 140],
    down: losing(wired.down),
    up: losing(wired.up),
  },
};

/** `each` viewers on clean links for each relay, and `onLossyTcp` more for the first. Relay ids start at 0. */
export function startViewers(scope, relays, each, onLossyTcp = 0, { program = holdfast, args = [] } = {}) {
  const cohort = (link, count, home) => ({
    name: `${link}${home}`,
    link,
    count,
    relays: [home, home],
    joins: [{ from_s: 0, to_s: 1, count }],
  });
  const cohorts = relays.map((_, home) => cohort("wired", each, home));
  if (onLossyTcp > 0) cohorts.push(cohort("lossyTcp", onLossyTcp, 0));
  const sites = [{ ...lecture.sites[0], relays: [0, relays.length - 1] }];
  const file = join(makeFolder(scope), "viewers.json");
  writeFileSync(
    file,
    JSON.stringify({ ...lecture, duration_s: 600, sites, links, cohorts, events: [], checks: {} }),
  );
  const places = relays.map((relay) => `127.0.0.1:${relay.viewer_port}`);
  return start(scope, program, ["swarm", file, "--relay", places.join(), ...args]);
}
