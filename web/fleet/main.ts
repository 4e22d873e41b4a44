import { drawCharts, spanOf } from "./charts";
import { byId, element } from "./elements";
import { drawRelays } from "./relays";
import type { Control, Finding, Status } from "./status";

const REFRESH_MS = 1000;
const PATIENCE_MS = 5000;
const AREAS = { source: "Source", relays: "Relays", links: "Students’ links", capacity: "Capacity" };
const VERDICTS = { good: "● Good", warning: "▲ Watch", bad: "■ Fault" };

async function ask(path: string, options: RequestInit = {}): Promise<Response> {
  // Against location, since fetch refuses a base URL that carries a password.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function drawFinding({ area, level, text }: Finding): HTMLElement {
  const title = element("h2", "", AREAS[area], element("span", "verdict", VERDICTS[level]));
  const card = element("article", `finding ${level}`, title, element("p", "", text));
  card.id = `${area}-finding`;
  return card;
}

async function press(control: Control): Promise<void> {
  try {
    const response = await ask(`control/${control.name}`, {
      method: "POST",
      headers: { "X-Holdfast-Command": "page" },
    });
    byId("outcome").textContent = await response.text();
  } catch (error) {
    byId("outcome").textContent = `${control.label} failed: ${String(error)}`;
  }
}

function drawControl(control: Control): HTMLElement {
  const button = element("button", "", control.label);
  button.addEventListener("click", () => void press(control));
  return button;
}

function draw(status: Status): void {
  byId("stream").textContent = status.stream;
  byId("findings").replaceChildren(...status.findings.map(drawFinding));
  byId("charts").replaceChildren(...drawCharts(status));
  byId("relays").replaceChildren(...drawRelays(status.relays));
  byId("demo").hidden = status.controls.length === 0;
  // Drawn once, so that a button keeps its focus.
  if (!byId("controls").hasChildNodes()) byId("controls").append(...status.controls.map(drawControl));
}

async function refresh(): Promise<void> {
  try {
    const status = (await (await ask("status")).json()) as Status;
    draw(status);
    const facts = [
      `Live at ${new Date().toLocaleTimeString()}`,
      `charts show ${spanOf(status)} s`,
      `version ${status.version}`,
    ];
    byId("freshness").textContent = facts.join(" · ");
    document.body.classList.remove("stale");
  } catch {
    byId("freshness").textContent = "The encoder does not answer. These figures are old.";
    document.body.classList.add("stale");
  }
  setTimeout(() => void refresh(), REFRESH_MS);
}

void refresh();
