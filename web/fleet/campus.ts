// A campus's page: its lectures, rooms and hosts.
import { keepFresh } from "./board";
import { drawHost, drawLecture, drawRoom, isOpen } from "./campus_rows";
import { byId, element, figure, refill } from "./elements";
import type { Campus, Host, Lecture, Room } from "./status";

const FIRST_ROWS = 12;

const filter = byId("filter") as HTMLInputElement;
const unfolded = new Set<string>();
let shown: Campus | undefined;

/** A host's name finds only that host and its lectures, and not those whose names begin alike. */
function isWanted(hosts: string[], words: string[]): boolean {
  const wanted = filter.value.trim().toLowerCase();
  const name = /^(relay|agent|ingest|recorder|control)[- ]*(\d+)$/.exec(wanted);
  if (name) return hosts.includes(name.slice(1).join("-"));
  return words.some((word) => word.toLowerCase().includes(wanted));
}

function isLectureWanted({ relays, agents, recorders, stream, title, state, lecture }: Lecture): boolean {
  const hosts = Object.entries({ relay: relays, agent: agents, recorder: recorders }).flatMap(([role, ids]) =>
    ids.map((id) => `${role}-${String(id)}`),
  );
  return isWanted(hosts, [stream, title, state]) || filter.value.trim() === lecture;
}

function isHostWanted({ name, site, address, state, version }: Host): boolean {
  return isWanted([name], [name, site, address, state, version ?? ""]);
}

function drawList<Item extends Host | Lecture | Room>(
  id: string,
  items: Item[],
  drawRow: (item: Item) => HTMLElement,
): void {
  const rows = unfolded.has(id) ? items : items.slice(0, FIRST_ROWS);
  refill(id, rows.map(drawRow));
  const troubled = items.slice(rows.length).filter(({ level }) => level !== "good").length;
  const warning = troubled > 0 ? `, with ${figure(troubled)} more in trouble` : "";
  const button = element("button", "", `Show all ${figure(items.length)}${warning}`);
  button.addEventListener("click", () => {
    unfolded.add(id);
    redraw();
  });
  refill(
    `${id}-foot`,
    rows.length < items.length ? [button] : items.length === 0 ? [element("small", "", "None.")] : [],
  );
}

function redraw(): void {
  if (!shown) return;
  const lectures = shown.lectures.filter(isLectureWanted);
  drawList("now", lectures.filter(isOpen), drawLecture);
  byId("rooms-list").hidden = shown.rooms.length === 0;
  drawList(
    "rooms",
    shown.rooms.filter(({ name, state, text, hosts }) => isWanted(hosts, [name, state, text])),
    drawRoom,
  );
  drawList("hosts", shown.hosts.filter(isHostWanted), drawHost);
  drawList(
    "next",
    lectures.filter(({ state }) => state === "planned"),
    drawLecture,
  );
  drawList(
    "ended",
    lectures.filter(({ state }) => state === "ended"),
    drawLecture,
  );
}

filter.addEventListener("input", redraw);
keepFresh<Campus>({
  server: "The control service",
  draw(campus) {
    shown = campus;
    redraw();
  },
  facts: () => [`times are ${Intl.DateTimeFormat().resolvedOptions().timeZone}`],
});
