// An instructor at the presenter's page, or in a hall.
import { launch, Tab } from "./browser.js";
import { longestGapMs } from "./checks.js";
import { start } from "./processes.js";

/** A microphone that beeps, and no question about it. */
export const presenterArgs = ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"];

/** Runs in the page. The screen that it shares has one colour, and a clock in 16 squares along its top. */
export function drawScreen(colour) {
  navigator.mediaDevices.getDisplayMedia = async () => {
    const track = (window.sharedTrack = new window.MediaStreamTrackGenerator({ kind: "video" }));
    const writer = track.writable.getWriter();
    const pen = new OffscreenCanvas(512, 288).getContext("2d", { alpha: false });
    // As a real screen, it goes on while the tab is hidden.
    const clock = new Worker(URL.createObjectURL(new Blob(["setInterval(() => postMessage(0), 33)"])));
    clock.onmessage = () => {
      pen.fillStyle = colour;
      pen.fillRect(0, 0, 512, 288);
      for (let bit = 0, now = Date.now(); bit < 16; bit++) {
        pen.fillStyle = (now >> bit) & 1 ? "#fff" : "#000";
        pen.fillRect(32 * bit, 0, 32, 32);
      }
      const frame = new VideoFrame(pen.canvas, { timestamp: 1000 * performance.now() });
      writer.write(frame).catch(() => clock.terminate());
    };
    return new MediaStream([track]);
  };
}

/** Runs in a student's page. The lecture's frames go on when its source stands, so only that clock shows a gap. */
export function readScreenClock() {
  const ticks = (window.ticks = []);
  const pen = new OffscreenCanvas(512, 1).getContext("2d", { willReadFrequently: true });
  addEventListener("holdfast:picture", ({ detail }) => {
    pen.drawImage(detail.image, 0, -16);
    const { data } = pen.getImageData(0, 0, 512, 1);
    let clock = 0;
    for (let bit = 0; bit < 16; bit++) clock |= (data[4 * (32 * bit + 16)] > 128) << bit;
    const at = Date.now();
    if (clock !== ticks.at(-1)?.clock) ticks.push({ at, clock, delayMs: (at - clock) % 2 ** 16 });
  });
}

export function untilColour(student, colour) {
  const wanted = colour.match(/\w\w/g).map((pair) => parseInt(pair, 16));
  return student.until(`the colour ${colour}`, async () => {
    const shown = await student.pixel(20, 100).catch(() => []);
    return wanted.every((value, index) => Math.abs(value - shown[index]) <= 6);
  });
}

/** The longest that the presenter's screen stands for the student, from `act` until 45 of its pictures later. */
export async function gapAfter(student, act) {
  await student.frame.evaluate(() => window.ticks.splice(0, window.ticks.length - 1));
  await act();
  const ticks = () => student.frame.evaluate(() => window.ticks);
  const goal = (await ticks()).length + 45;
  await student.until("more pictures", async () => (await ticks()).length > goal);
  return longestGapMs(await ticks());
}

/** Runs in a page. Notes each time that it is kept from running. */
function noteStalls() {
  if (window.stalls) return;
  const [stalls, periodMs] = [(window.stalls = []), 20];
  let last = Date.now();
  new Worker(URL.createObjectURL(new Blob([`setInterval(() => postMessage(0), ${periodMs})`]))).onmessage =
    () => {
      const [from, to] = [last + periodMs, (last = Date.now())];
      if (to - from > 2 * periodMs) stalls.push({ from, to });
    };
}

/** As gapAfter(), less the time for which one of `tabs` itself stood still while that picture was on its way. */
export async function fleetsGapAfter(student, act, tabs = [student]) {
  const onItsWayMs = 400;
  for (const { frame } of tabs) await frame.evaluate(noteStalls);
  await gapAfter(student, act);
  const ticks = await student.frame.evaluate(() => window.ticks);
  const stalls = await Promise.all(tabs.map(({ frame }) => frame.evaluate(() => window.stalls)));
  const gaps = ticks.slice(1).map(({ at }, index) => {
    const since = ticks[index].at;
    const add = (sum, { from, to }) =>
      sum + Math.max(0, Math.min(to, at) - Math.max(from, since - onItsWayMs));
    return at - since - Math.max(...stalls.map((each) => each.reduce(add, 0)));
  });
  return Math.max(...gaps);
}

/** FFmpeg sends that clock to each of `urls`, and calls again when one fails. A lone one may be RTMP, and ends it. */
export function presentFromHall(scope, urls, framesToAKey = 15) {
  const recovery =
    "fifo_options=attempt_recovery=1\\\\:recover_any_error=1\\\\:recovery_wait_time=0.05\\\\:drop_pkts_on_overflow=1\\\\:queue_size=15";
  const format = (url) => (url.startsWith("srt") ? "mpegts" : "flv");
  const outputs = urls.map((url) => `[f=${format(url)}:use_fifo=1:${recovery}]${url}`);
  const clock =
    "color=s=16x9:r=30,format=gray,geq=255*mod(floor(1000*T/2^X)\\,2),scale=512:288:flags=neighbor";
  const coding = `-c:v libx264 -tune zerolatency -threads 1 -pix_fmt yuv420p -g ${framesToAKey} -sc_threshold 0 -c:a aac`;
  const output = urls.length > 1 ? `tee ${outputs.join("|")}` : `${format(urls[0])} ${urls[0]}`;
  const args = `-v error -re -f lavfi -i ${clock} -re -f lavfi -i sine -map 0 -map 1 ${coding} -f ${output}`;
  return start(scope, "ffmpeg", args.split(" "));
}

export class Presenter extends Tab {
  /** With no `colour` it shares what the browser really captures. */
  static async open(browser, link, colour) {
    const inPage = colour ? [`(${drawScreen})(${JSON.stringify(colour)})`] : [];
    const { page } = await Tab.open(browser, link, { inPage });
    page.on("dialog", (leaving) => leaving.accept());
    return new Presenter(page);
  }

  look() {
    return this.page.$eval("#presenter", ({ dataset }) => ({ ...dataset }));
  }

  async status() {
    return { ...(await this.look()), warning: await this.text("warning") };
  }

  /** Those that it sends to, each as HOST:PORT. */
  async hosts() {
    return (await this.look()).hosts?.split(" ").filter(Boolean) ?? [];
  }

  /** By the keyboard alone. */
  async press(id) {
    await this.until(`the focus on ${id}`, async () => {
      if (await this.page.evaluate((name) => document.activeElement.id === name, id)) return true;
      await this.page.keyboard.press("Tab");
    });
    await this.page.keyboard.press("Enter");
  }

  async end() {
    await this.press("end");
    await this.press("really-end");
    await this.untilState("ended");
  }
}

/** Gives the page, in a browser of its own, once it is live. */
export async function present(scope, link, colour = "#c03020") {
  const presenter = await Presenter.open(
    await launch(scope, "chromium", { args: presenterArgs }),
    link,
    colour,
  );
  await presenter.press("share");
  await presenter.untilState("live");
  return presenter;
}
