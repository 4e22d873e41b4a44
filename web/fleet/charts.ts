import { element, figure, shape } from "./elements";
import type { Series, Status } from "./status";

interface Line {
  series: Series;
  label: string;
  /** What stands above the line, if not its last value. */
  total?: "anchors" | "keys" | "freezes" | "refusals";
}

interface Chart {
  title: string;
  /** The axis is at least this tall, so that noise looks small. */
  leastTop: number;
  lines: Line[];
}

const CHARTS: Chart[] = [
  { title: "Frame rate", leastTop: 30, lines: [{ series: "fps", label: "a second" }] },
  { title: "Common frame’s age", leastTop: 2000, lines: [{ series: "common_age_ms", label: "ms" }] },
  { title: "On poor links", leastTop: 5, lines: [{ series: "lossy", label: "viewers" }] },
  { title: "Viewers", leastTop: 5, lines: [{ series: "members", label: "keeping up" }] },
  // On a scale of its own, so that one viewer shows.
  { title: "Viewers behind", leastTop: 2, lines: [{ series: "guests", label: "stalled, late or joining" }] },
  { title: "Bit rate", leastTop: 1, lines: [{ series: "mbps", label: "Mbit/s" }] },
  {
    title: "Anchors and keys",
    leastTop: 4,
    lines: [
      { series: "anchors", label: "anchors", total: "anchors" },
      { series: "keys", label: "keys", total: "keys" },
    ],
  },
  {
    title: "Since the start",
    leastTop: 5,
    lines: [
      { series: "freezes", label: "freezes", total: "freezes" },
      { series: "refusals", label: "refused joins", total: "refusals" },
    ],
  },
];

const LEAST_SECONDS = 60;

/** How many seconds the charts cover. */
export function spanOf(status: Status): number {
  return Math.max(LEAST_SECONDS, status.history.fps?.length ?? 0);
}

/** One piece for each stretch of known values, so that what was not known is a gap. */
function plot(values: (number | null)[], seconds: number, top: number, colour: string): SVGElement {
  const start = seconds - values.length + 1;
  const stretches: [number, number][][] = [[]];
  values.forEach((value, i) => {
    if (value === null) stretches.push([]);
    else stretches[stretches.length - 1]?.push([start + i, 1 - value / top]);
  });
  const pieces = stretches.flatMap((stretch) => {
    const [first] = stretch;
    if (!first) return [];
    const points = stretch.join(" ");
    const area = [[first[0], 1], points, [first[0] + stretch.length - 1, 1]].join(" ");
    return [shape("polygon", { points: area }), shape("polyline", { points })];
  });
  return shape("g", { class: colour }, ...pieces);
}

function drawChart({ title, leastTop, lines }: Chart, status: Status): HTMLElement {
  const columns = lines.map((line) => status.history[line.series] ?? []);
  const peak = Math.max(0, ...columns.flat().map((value) => value ?? 0));
  const seconds = spanOf(status);
  const headline = element("p", "");
  const graph = shape("svg", {
    viewBox: [0, 0, seconds, 1].join(" "),
    preserveAspectRatio: "none",
    "aria-hidden": "true",
  });
  lines.forEach((line, i) => {
    const colour = i === 0 ? "first" : "second";
    const values = columns[i] ?? [];
    const value = line.total ? status[line.total] : (values[values.length - 1] ?? null);
    headline.append(element("b", colour, value === null ? "–" : figure(value)), " ", element("span", "", line.label));
    graph.append(plot(values, seconds, Math.max(leastTop, peak), colour));
  });
  const scale = element("small", "", `peak ${figure(peak)}${lines[0]?.total ? "/s" : ""}`);
  return element("article", "chart", element("h2", "", title, scale), headline, graph);
}

export function drawCharts(status: Status): HTMLElement[] {
  return CHARTS.map((chart) => drawChart(chart, status));
}
