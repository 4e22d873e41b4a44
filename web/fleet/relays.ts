import { element, figure } from "./elements";
import type { Load, Relay } from "./status";

const URGENCY = { good: 0, warning: 1, bad: 2 };

function drawBar(load: Load, most: number): HTMLElement {
  const parts = [load.members, load.guests].map((count, i) => {
    const part = element("span", i === 0 ? "first" : "second");
    part.style.width = `${String((100 * count) / most)}%`;
    return part;
  });
  return element("div", "bar", ...parts);
}

function drawRelay(relay: Relay, most: number): HTMLElement {
  const { load, finding } = relay;
  const counts = [load.members, load.guests, load.lossy, load.free_seats, relay.recent_freezes];
  const behind = load.relays > 1 ? ` and ${figure(load.relays - 1)} behind it` : "";
  return element(
    "tr",
    relay.present ? finding.level : `${finding.level} gone`,
    ...[String(relay.id) + behind, relay.site, relay.address, drawBar(load, most)].map((cell) =>
      element("td", "", cell),
    ),
    ...counts.map((count) => element("td", "number", figure(count))),
    element("td", "number", `${figure(relay.round_trip_ms)} ms, ${figure(relay.loss_pct)}%`),
    element("td", "", finding.text || "Good"),
  );
}

export function drawRelays(relays: Relay[]): HTMLElement[] {
  const most = Math.max(1, ...relays.map(({ load }) => load.members + load.guests));
  return [...relays]
    .sort((one, other) => URGENCY[other.finding.level] - URGENCY[one.finding.level])
    .map((relay) => drawRelay(relay, most));
}
