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
  {
    title: "Viewers",
    leastTop: 5,
    lines: [
      { series: "members", label: "members" },
      { series: "guests", label: "guests" },
    ],
  },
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
    title: "Freezes",
    leastTop: 5,
    lines: [{ series: "freezes", label: "since the start", total: "freezes" }],
  },
  {
    title: "Refused joins",
    leastTop: 5,
    lines: [{ series: "refusals", label: "since the start", total: "refusals" }],
  },
];

const LEAST_SECONDS = 60;

/** How many seconds the charts cover. */
export function spanOf(status: Status): number {
  return Math.max(LEAST_SECONDS, status.history.fps?.length ?? 0);
}

function plot(values: number[], seconds: number, top: number, colour: string): SVGElement {
  const start = seconds - values.length + 1;
  const points = values.map((value, i) => [start + i, 1 - value / top].join()).join(" ");
  const area = [[start, 1].join(), points, [seconds, 1].join()].join(" ");
  return shape("g", { class: colour }, shape("polygon", { points: area }), shape("polyline", { points }));
}

function drawChart({ title, leastTop, lines }: Chart, status: Status): HTMLElement {
  const columns = lines.map((line) => status.history[line.series] ?? []);
  const peak = Math.max(0, ...columns.flat());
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
    const value = line.total ? status[line.total] : (values[values.length - 1] ?? 0);
    headline.append(element("b", colour, figure(value)), " ", element("span", "", line.label));
    graph.append(plot(values, seconds, Math.max(leastTop, peak), colour));
  });
  const scale = element("small", "", `peak ${figure(peak)}${lines[0]?.total ? "/s" : ""}`);
  return element("article", "chart", element("h2", "", title, scale), headline, graph);
}

export function drawCharts(status: Status): HTMLElement[] {
  return CHARTS.map((chart) => drawChart(chart, status));
}
