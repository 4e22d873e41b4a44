import { drawBar, drawCell, drawState, element, figure } from "./elements";
import type { Host, Lecture, Room } from "./status";

const MOST_NUMBERS = 5;
const CLOCK = new Intl.DateTimeFormat("en-GB", { hour: "2-digit", minute: "2-digit" });
const DAY = new Intl.DateTimeFormat("en-GB", { weekday: "short" });

export function isOpen({ state }: Lecture): boolean {
  return state === "live" || state === "open";
}

function listSome(numbers: number[]): string {
  return numbers.length > MOST_NUMBERS ? `${String(numbers.length)} of them` : numbers.join(", ");
}

/** With its day, unless that is the day of `since`. */
function nameTime(time: Date, since: Date): string {
  return (time.toDateString() === since.toDateString() ? "" : `${DAY.format(time)} `) + CLOCK.format(time);
}

function describeTime({ from, until }: Lecture): string {
  return `${nameTime(new Date(from), new Date())}–${nameTime(new Date(until), new Date(from))}`;
}

function drawName(lecture: Lecture): HTMLElement {
  const name = element(lecture.agents.length > 0 ? "a" : "span", "", lecture.stream);
  if (lecture.agents.length > 0)
    name.setAttribute("href", `lecture?stream=${encodeURIComponent(lecture.stream)}`);
  return element("td", "name", element("strong", "", name), " ", element("bdi", "", lecture.title));
}

function describeState({ state, troubles, recorders, until }: Lecture): string {
  if (troubles[0]) return troubles[0].text;
  if (state === "open") return "It has not begun.";
  if (state === "ended") return new Date(until) > new Date() ? "It was ended early." : "";
  const names = recorders.map((id) => `recorder-${String(id)}`);
  return names.length > 0 ? `It is recorded on ${names.join(" and ")}.` : "";
}

export function drawLecture(lecture: Lecture): HTMLElement {
  const { state, level, viewers } = lecture;
  const whileOpen = (cell: HTMLElement) => (isOpen(lecture) ? [cell] : []);
  const row = element(
    "tr",
    level === "good" && state !== "live" ? "neutral" : level,
    drawName(lecture),
    drawState(state, describeState(lecture)),
    drawCell("", "Time", describeTime(lecture)),
    ...whileOpen(
      drawCell("number", "Viewers", viewers !== null ? figure(viewers) : state === "live" ? "unknown" : ""),
    ),
    drawCell("number", "Booked", figure(lecture.class_size)),
    ...whileOpen(drawCell("", "Relays", listSome(lecture.relays))),
    ...whileOpen(drawCell("", "Agents", listSome(lecture.agents))),
  );
  row.id = `lecture-${lecture.lecture}`;
  return row;
}

export function drawRoom({ name, state, level, text, picture, sound, hosts }: Room): HTMLElement {
  return element(
    "tr",
    level === "good" && state !== "good" ? "neutral" : level,
    element("td", "name", element("strong", "", element("bdi", "", name))),
    drawState(state, text),
    drawCell("", "Picture", picture ? "yes" : "no"),
    drawCell("", "Sound", sound ? "yes" : "no"),
    drawCell("", "Calls", hosts.join(", ")),
  );
}

export function drawHost(host: Host): HTMLElement {
  const { role, capacity, used } = host;
  const ofWorker = (text: string) => (role === "relay" || role === "agent" ? text : "");
  const share = `${figure(role === "relay" ? Math.round(host.booked) : host.booked)} of ${figure(capacity)} ${role === "relay" ? "seats" : "leaders"}`;
  const booked = drawCell("number", "Booked", ofWorker(share));
  if (capacity > 0) booked.append(drawBar([host.booked], capacity));
  const row = element(
    "tr",
    `${host.level === "good" && host.state !== "good" ? "neutral" : host.level}${host.present ? "" : " gone"}`,
    element("td", "id", host.name),
    drawState(host.state, host.text),
    drawCell("words", "Site", host.site),
    Object.assign(drawCell("address", "Address", host.address), { title: host.address }),
    drawCell("number", "Lectures", ofWorker(figure(host.lectures ?? 0))),
    booked,
    drawCell(
      "number",
      "In use",
      ofWorker(used === null ? "" : role === "relay" ? `${figure(used)} Mbit/s` : `load ${figure(used)}`),
    ),
    drawCell("number", "Viewers", host.viewers === null ? "" : figure(host.viewers)),
    drawCell("", "Version", host.version ?? ""),
  );
  row.id = host.name;
  return row;
}
