// The system's Chromium and Firefox, and a tab that watches as a student would.
import { execFileSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import puppeteer from "puppeteer-core";
import { until } from "./processes.js";

function locate(program) {
  return execFileSync("sh", ["-c", 'command -v "$0"', program], { encoding: "utf8" }).trim();
}

/** With `display` it has a real window there. No default flag touches QUIC or certificates. */
export async function launch(
  scope,
  name = "chromium",
  { display, args = [], env = {}, sound = false, thirdPartyCookies = true, downloads } = {},
) {
  const common = {
    headless: !display,
    defaultViewport: display ? null : { width: 1280, height: 720 },
    env: { ...process.env, ...(display && { DISPLAY: display }), ...env },
    protocolTimeout: 600_000,
    timeout: 120_000,
  };
  const chromium = () => ({
    executablePath: locate("chromium"),
    ...(downloads && { downloadBehavior: { policy: "allow", downloadPath: downloads } }),
    args: [
      "--disable-gpu",
      "--disable-component-update",
      ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
      ...(thirdPartyCookies ? [] : ["--test-third-party-cookie-phaseout"]),
      ...args,
    ],
    // A background tab must be throttled here as it is for a student.
    ignoreDefaultArgs: [
      "--enable-automation",
      "--disable-background-timer-throttling",
      "--disable-backgrounding-occluded-windows",
      "--disable-renderer-backgrounding",
      ...(sound ? ["--mute-audio"] : []),
    ],
  });
  const firefox = () => ({
    browser: "firefox",
    executablePath: locate("firefox-esr"),
    args,
    extraPrefsFirefox: {
      ...(!thirdPartyCookies && {
        "network.cookie.cookieBehavior": 5,
        "network.cookie.cookieBehavior.optInPartitioning": true,
      }),
      ...(downloads && {
        "browser.download.folderList": 2,
        "browser.download.dir": downloads,
        "browser.download.alwaysOpenPanel": false,
      }),
    },
  });
  const browser = await puppeteer.launch({ ...common, ...{ chromium, firefox }[name]() });
  scope.defer(async () => {
    const impatience = setTimeout(() => browser.process().kill("SIGKILL"), 15_000);
    await browser.close();
    clearTimeout(impatience);
  });
  return browser;
}

/** Runs in the page, before the player. */
export function observe() {
  const seen = (window.seen = { pictures: [], status: undefined, states: [], errors: [] });
  window.pixelOf = (image, x, y) => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 1, height: 1 }).getContext("2d");
    canvas.drawImage(image, -x, -y);
    return [...canvas.getImageData(0, 0, 1, 1).data];
  };
  addEventListener("holdfast:status", ({ detail }) => (seen.status = detail));
  addEventListener("holdfast:picture", ({ detail }) =>
    seen.pictures.push({ ...detail.frame, at: Date.now() }),
  );
  addEventListener("error", ({ message }) => seen.errors.push(message));
  addEventListener("unhandledrejection", ({ reason }) => seen.errors.push(String(reason)));
  addEventListener("securitypolicyviolation", ({ blockedURI }) => seen.errors.push(`blocked ${blockedURI}`));
  new MutationObserver(() => {
    const state = document.getElementById("player")?.dataset.state;
    if (state && state !== seen.states.at(-1)) seen.states.push(state);
  }).observe(document, { subtree: true, attributeFilter: ["data-state"] });
}

/** Has Chromium run `prelude` in the player's Worker before its first order, to play a browser that is broken in some way. */
async function prepareWorker(page, prelude) {
  await page.evaluateOnNewDocument(() => {
    const { postMessage } = Worker.prototype;
    const prepared = new Promise((resolve) => (window.workerIsPrepared = resolve));
    Worker.prototype.postMessage = function (order) {
      prepared.then(() => postMessage.call(this, order));
    };
  });
  page.on("workercreated", async (worker) => {
    await until("the Worker's script", () => worker.evaluate(() => Boolean(self.onmessage)));
    await worker.evaluate(prelude);
    await page.evaluate(() => window.workerIsPrepared());
  });
}

export class Tab {
  static async open(browser, url, { inPage = [], inWorker, viewport } = {}) {
    const page = await browser.newPage();
    if (viewport) await page.setViewport(viewport);
    for (const script of [observe, ...inPage]) await page.evaluateOnNewDocument(script);
    if (inWorker) await prepareWorker(page, inWorker);
    await page.goto(url, { timeout: 120_000 });
    return new Tab(page);
  }

  constructor(page, frame = page.mainFrame()) {
    this.page = page;
    this.frame = frame;
  }

  seen(field) {
    return this.frame.evaluate((name) => window.seen[name], field);
  }

  status() {
    return this.seen("status");
  }

  pictures() {
    return this.seen("pictures");
  }

  /** `state` and `picture`, as the page shows them. */
  look() {
    return this.frame.evaluate(() => ({ ...document.getElementById("player").dataset }));
  }

  /** Red, green and blue, from the element that is on the screen. */
  pixel(x, y) {
    const read = (...at) => window.pixelOf(document.querySelector("#picture > :not([hidden])"), ...at);
    return this.frame.evaluate(read, x, y);
  }

  text(id) {
    return this.frame.evaluate((name) => document.getElementById(name).textContent, id);
  }

  /** As the statistics name it. */
  async decoder() {
    return /Decoder(WebCodecs|WebAssembly)/.exec(await this.text("figures"))[1];
  }

  inWorker(script, ...args) {
    return this.page.workers()[0].evaluate(script, ...args);
  }

  until(what, probe) {
    const describe = async () =>
      JSON.stringify([await this.seen("states"), await this.status(), await this.seen("errors")]);
    return until(what, probe, describe);
  }

  untilState(state) {
    return this.until(`the state ${state}`, async () => (await this.look()).state === state);
  }

  untilText(id, pattern) {
    const read = () => this.text(id);
    return until(`${pattern} in #${id}`, async () => pattern.test(await read()), read);
  }

  /** Waits until it has painted `count` more pictures and says that it is live. Returns its status then. */
  async watch(count = 30) {
    const painted = () => this.frame.evaluate(() => window.seen.pictures.length);
    const goal = (await painted()) + count;
    for (let step = goal - count; step < goal;) {
      step = Math.min(step + 30, goal);
      await this.until(`picture ${step} of ${goal}`, async () => (await painted()) >= step);
    }
    await this.untilState("live");
    return this.status();
  }

  /** Kept only if SCREENSHOTS names a folder. */
  async screenshot(name) {
    if (!process.env.SCREENSHOTS) return;
    mkdirSync(process.env.SCREENSHOTS, { recursive: true });
    await new Promise((resolve) => setTimeout(resolve, 600));
    await this.page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  }
}
