// What a lecture's page and a campus's share: the cards, the demo's buttons, and keeping it all fresh.
import { byId, element, refill } from "./elements";
import type { Board, Control, Finding } from "./status";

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
  lectures: "Lectures",
  encoders: "Encoders",
  control: "Control",
};
const VERDICTS = { good: "● Good", unknown: "Unknown", warning: "▲ Watch", bad: "■ Fault" };

/** The admin token was not taken. */
class SignedOut extends Error {}
/** The server has nothing to show, and says why. */
class Absent extends Error {}

export interface Painter<Status> {
  /** Who is asked, as the subject of a sentence. */
  server: string;
  draw(status: Status): void;
  /** Called several times a second, to redraw what depends on the figures' age. */
  age?(status: Status, isStale: boolean, isSignedOut: boolean): void;
  facts(status: Status): string[];
}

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
  if (!response.ok) throw new (response.status === 404 ? Absent : Error)(await response.text());
  return response;
}

function drawFinding({ area, level, text }: Finding): HTMLElement {
  const title = element("h2", "", AREAS[area], element("span", "verdict", VERDICTS[level]));
  const card = element("article", `${area === "students" ? "summary" : "finding"} ${level}`, title, element("p", "", text));
  card.id = `${area}-finding`;
  return card;
}

/** An old verdict is none. */
function drawVerdicts({ students, findings }: Board, isStale: boolean): HTMLElement[] {
  return [students, ...findings].map((finding) =>
    drawFinding(isStale ? { ...finding, level: "unknown", text: `Last heard: ${finding.text}` } : finding),
  );
}

async function press(control: Control): Promise<void> {
  try {
    const response = await ask(`control/${control.name}${location.search}`, { method: "POST" });
    byId("outcome").textContent = await response.text();
    const page = response.headers.get("Location");
    if (page) byId("outcome").append(Object.assign(element("a", "", "See that lecture’s page."), { href: page }));
  } catch (error) {
    byId("outcome").textContent = `${control.label} failed: ${String(error)}`;
  }
}

function drawControl(control: Control): HTMLElement {
  const button = element("button", "", control.label);
  button.addEventListener("click", () => void press(control));
  return button;
}

function drawControls({ controls }: Board): void {
  byId("demo").hidden = controls.length === 0;
  // Drawn once, so that a button keeps its focus.
  if (!byId("controls").hasChildNodes()) byId("controls").append(...controls.map(drawControl));
}

export function keepFresh<Status extends Board>(painter: Painter<Status>): void {
  let shown: { status: Status; heardAt: number } | undefined;
  let failure: unknown;

  /** On a timer of its own, since a request to a server that hangs does not fail for a long while. */
  function showFreshness(): void {
    if (!shown && !failure) return;
    const isSignedOut = failure instanceof SignedOut;
    const ageMs = shown ? performance.now() - shown.heardAt + shown.status.age_ms : Infinity;
    const age = shown ? ` These figures are ${(ageMs / 1000).toFixed(0)} s old.` : "";
    const isStale = isSignedOut || ageMs > STALE_MS;
    document.body.className = failure instanceof Absent ? "absent" : isStale ? "stale" : "";
    byId("sign-in").hidden = !isSignedOut;
    if (shown) {
      painter.age?.(shown.status, isStale, isSignedOut);
      refill("findings", drawVerdicts(shown.status, isStale));
    }
    let text = `${painter.server} does not answer.${age}`;
    if (isSignedOut) text = `The admin token has changed: sign in again.${age}`;
    else if (failure instanceof Absent) text = failure.message;
    else if (shown && !isStale) text = ["Live", ...painter.facts(shown.status), `version ${shown.status.version}`].join(" · ");
    if (byId("freshness").textContent !== text) byId("freshness").textContent = text;
  }

  async function refresh(): Promise<void> {
    const askedAt = performance.now();
    try {
      const status = (await (await ask(`status${location.search}`)).json()) as Status;
      painter.draw(status);
      drawControls(status);
      shown = { status, heardAt: performance.now() };
      failure = undefined;
    } catch (error) {
      failure = error;
    }
    showFreshness();
    setTimeout(() => void refresh(), askedAt + REFRESH_MS - performance.now());
  }

  // Without the old password, if the address had it.
  byId("sign-in").setAttribute("href", location.origin + location.pathname + location.search);
  setInterval(showFreshness, REFRESH_MS / 4);
  void refresh();
}
