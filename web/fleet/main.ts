import { drawCharts, spanOf } from "./charts";
import { byId, element, refill } from "./elements";
import { drawEncoders } from "./encoders";
import { drawRelays, drawRemedies, drawTiles } from "./relays";
import type { Control, Finding, Status } from "./status";

const REFRESH_MS = 1000;
const PATIENCE_MS = 5000;
const STALE_MS = 2000;
const AREAS = {
  students: "Students",
  source: "Source",
  encoder: "Encoder",
  relays: "Relays",
  links: "Students’ links",
  capacity: "Capacity",
};
const VERDICTS = { good: "● Good", unknown: "Unknown", warning: "▲ Watch", bad: "■ Fault" };

/** The admin token was not taken. */
class SignedOut extends Error {}

let shown: { status: Status; heardAt: number } | undefined;
let isSignedOut = false;

async function ask(path: string, options: RequestInit = {}): Promise<Response> {
  // Against location, since fetch refuses a base URL that carries a password.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, {
    ...options,
    // The header also asks for a refusal with no challenge, at which a browser would wait for a password.
    headers: { "X-Holdfast-Command": "page" },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (response.status === 401) throw new SignedOut("the admin token has changed");
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function drawFinding({ area, level, text }: Finding): HTMLElement {
  const title = element("h2", "", AREAS[area], element("span", "verdict", VERDICTS[level]));
  const card = element("article", `${area === "students" ? "summary" : "finding"} ${level}`, title, element("p", "", text));
  card.id = `${area}-finding`;
  return card;
}

/** An old verdict is none. */
function drawVerdicts({ students, findings }: Status, isStale: boolean): HTMLElement[] {
  return [students, ...findings].map((finding) =>
    drawFinding(isStale ? { ...finding, level: "unknown", text: `Last heard: ${finding.text}` } : finding),
  );
}

async function press(control: Control): Promise<void> {
  try {
    const response = await ask(`control/${control.name}`, { method: "POST" });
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
  refill("tiles", drawTiles(status.relays));
  refill("remedies", drawRemedies(status.relays));
  refill("charts", drawCharts(status));
  refill("relays", drawRelays(status.relays));
  byId("demo").hidden = status.controls.length === 0;
  // Drawn once, so that a button keeps its focus.
  if (!byId("controls").hasChildNodes()) byId("controls").append(...status.controls.map(drawControl));
}

/** On a timer of its own, since a request to an encoder that hangs does not fail for a long while. */
function showFreshness(): void {
  if (!shown && !isSignedOut) return;
  const ageMs = shown ? performance.now() - shown.heardAt + shown.status.age_ms : 0;
  const age = `These figures are ${(ageMs / 1000).toFixed(0)} s old.`;
  const isStale = isSignedOut || ageMs > STALE_MS;
  document.body.classList.toggle("stale", isStale);
  byId("sign-in").hidden = !isSignedOut;
  if (shown) {
    refill("encoders", drawEncoders(shown.status, isStale));
    refill("findings", drawVerdicts(shown.status, isStale));
  }
  let text = `The encoder does not answer. ${age}`;
  if (isSignedOut) text = `The admin token has changed: sign in again. ${age}`;
  else if (shown && !isStale)
    text = `Live · charts show ${String(spanOf(shown.status))} s · version ${shown.status.version}`;
  if (byId("freshness").textContent !== text) byId("freshness").textContent = text;
}

async function refresh(): Promise<void> {
  const askedAt = performance.now();
  try {
    const status = (await (await ask("status")).json()) as Status;
    draw(status);
    shown = { status, heardAt: performance.now() };
    isSignedOut = false;
  } catch (error) {
    isSignedOut = error instanceof SignedOut;
  }
  showFreshness();
  setTimeout(() => void refresh(), askedAt + REFRESH_MS - performance.now());
}

// Without the old password, if the address had it.
byId("sign-in").setAttribute("href", location.origin + location.pathname);
setInterval(showFreshness, REFRESH_MS / 4);
void refresh();
