// A student who goes back in a recorded lecture.
import { Tab } from "./browser.js";

export class Rewinder extends Tab {
  static async open(...args) {
    return new Rewinder((await Tab.open(...args)).page);
  }

  video(field) {
    return this.page.$eval("#replay", (video, name) => video[name], field);
  }

  lengthS() {
    return this.page.$eval("#timeline", (row) => (row.hidden ? 0 : Number(row.querySelector("input").max)));
  }

  async untilLength(seconds) {
    for (let step = seconds % 10; step <= seconds; step += 10)
      await this.until(`${step} s of the recording`, async () => (await this.lengthS()) > step);
  }

  /** Waits until the recording shows a picture from between those times. */
  untilAt(fromS, toS = fromS + 8) {
    const isThere = (video, from, to) =>
      !video.hidden &&
      !video.seeking &&
      video.readyState > 1 &&
      video.currentTime >= from &&
      video.currentTime <= to;
    return this.until(`second ${fromS} of the recording`, () =>
      this.page.$eval("#replay", isThere, fromS, toS),
    );
  }

  /** Drags the timeline there, and gives the milliseconds until that picture is ready. */
  seek(toS) {
    return this.page.evaluate(async (seconds) => {
      const [slider, video] = ["position", "replay"].map((id) => document.getElementById(id));
      const began = performance.now();
      slider.value = seconds;
      slider.dispatchEvent(new Event("change"));
      const isThere = () =>
        !video.hidden && !video.seeking && video.readyState > 1 && Math.abs(video.currentTime - seconds) < 5;
      while (!isThere()) {
        if (performance.now() - began > 60_000)
          throw new Error(`it stayed at ${video.currentTime}, not ${seconds}`);
        await new Promise((resolve) => setTimeout(resolve, 4));
      }
      return Math.round(performance.now() - began);
    }, toS);
  }

  /** Gives the milliseconds until a live picture is painted. */
  goLive() {
    return this.page.evaluate(async () => {
      const began = performance.now();
      document.getElementById("go-live").click();
      await new Promise((resolve) => addEventListener("holdfast:picture", resolve, { once: true }));
      return Math.round(performance.now() - began);
    });
  }
}
