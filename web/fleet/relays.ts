import { drawBar, drawCell, drawState, element, figure } from "./elements";
import type { Relay } from "./status";

// Fewer relays than this fit on a screen as rows.
const LEAST_TILES = 13;

function classesOf({ state, finding, capacity }: Relay): string {
  const isNeutral = finding.level === "good" && state !== "good";
  return `${isNeutral ? "neutral" : finding.level}${capacity ? "" : " gone"}`;
}

function describeFeed({ parent, has_spare_parent, round_trip_ms, loss_pct }: Relay): string {
  if (parent === null) return "";
  const name = parent === "encoder" ? parent : `relay ${String(parent)}`;
  const facts = [has_spare_parent ? `${name} + spare` : name];
  if (round_trip_ms !== null) facts.push(`${figure(round_trip_ms)}\u00a0ms`);
  if (loss_pct) facts.push(`${figure(loss_pct)}% loss`);
  return facts.join(", ");
}

function drawRelay(relay: Relay, most: number): HTMLElement {
  const { load, capacity } = relay;
  const count = (value: number) => (capacity ? figure(value) : "");
  const viewers = drawCell("number", "Viewers", count(load.viewers));
  if (capacity) viewers.append(drawBar([load.members, load.guests], most));
  const row = element(
    "tr",
    classesOf(relay),
    drawCell("id", "Relay", String(relay.id)),
    drawState(relay.state, relay.finding.text),
    drawCell("words", "Site", relay.site),
    Object.assign(drawCell("address", "Address", relay.address), { title: relay.address }),
    drawCell("words", "Fed by", describeFeed(relay)),
    viewers,
    drawCell("number", "Guests", count(load.guests)),
    drawCell("number", "Poor links", count(load.lossy)),
    drawCell("number", "On WebSocket", count(load.on_websocket)),
    drawCell("number", "Freezes", count(relay.recent_freezes)),
    drawCell("number", "Seats", count(capacity?.seats ?? 0)),
    drawCell("", "Limit", capacity?.limit ?? ""),
  );
  row.id = `relay-${String(relay.id)}`;
  return row;
}

export function drawRelays(relays: Relay[]): HTMLElement[] {
  const most = Math.max(1, ...relays.map(({ load }) => load.viewers));
  return relays.map((relay) => drawRelay(relay, most));
}

/** A large fleet at a glance: one tile for each relay, always in the same place. */
export function drawTiles(relays: Relay[]): HTMLElement[] {
  if (relays.length < LEAST_TILES) return [];
  return [...relays]
    .sort((one, other) => one.id - other.id)
    .map((relay) => {
      const tile = element("span", classesOf(relay));
      tile.title = `Relay ${String(relay.id)}: ${relay.state}`;
      return tile;
    });
}

/** For each limit that is in force somewhere, the setting that raises it. */
export function drawRemedies(relays: Relay[]): HTMLElement[] {
  const remedies = relays.flatMap(({ capacity, takes_viewers }) =>
    capacity && takes_viewers ? [`To lift the limit “${capacity.limit}”, ${capacity.how_to_raise}.`] : [],
  );
  return [...new Set(remedies)].map((remedy) => element("p", "", remedy));
}
