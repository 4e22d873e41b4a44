// Keeps one Worker running, and replaces it when it fails or does not start.
import type { FromWorker, Stamped, ToWorker } from "../terms";
import { download, folder, Outdated } from "../worker/download";
import { spread } from "./dom";
import { WorkerClock } from "./worker_clock";

export interface WorkerListener {
  started(): void;
  heard(message: FromWorker): void;
  /** It has a `reason` if the Worker before it had not come to life either. */
  failed(reason: string | undefined): void;
  outdated(): void;
}

const firstPauseMs = 1000;
const longestPauseMs = 30_000;
// Enough to fetch the core over a slow line, and to try the decoder on a busy device.
const firstStartLimitMs = 20_000;
// A Worker that has lasted this long did start well.
const settledMs = 10_000;
const maxReasonLength = 120;

export class Supervisor {
  private worker: Worker | undefined;
  /** For the start that is due, or for the one that is under way. */
  private timer: number | undefined;
  private startLimitMs = firstStartLimitMs;
  private failures = 0;
  /** For the next start. A Worker's script must be the page's own or a blob, and the page's relay may have died. */
  private copy: string | undefined;

  constructor(private readonly listener: WorkerListener) {}

  keepRunning(): void {
    if (this.timer === undefined) this.start();
  }

  tell(order: ToWorker): void {
    this.worker?.postMessage(order);
  }

  private start(): void {
    // A download that stalls raises no error. The limit grows, in case the line is only very slow.
    this.timer = setTimeout(() => {
      this.startLimitMs *= 2;
      this.replace("A download has stalled.");
    }, this.startLimitMs);
    try {
      this.worker = new Worker(this.copy ?? `${folder}worker.js`, { name: folder });
    } catch (error) {
      this.replace(String(error));
      return;
    }
    const clock = new WorkerClock();
    let firstHeardAt: number | undefined;
    this.worker.onmessage = ({ data }: MessageEvent<Stamped>) => {
      clearTimeout(this.timer);
      firstHeardAt ??= performance.now();
      if (performance.now() - firstHeardAt > settledMs) this.failures = 0;
      this.listener.heard(clock.translate(data));
    };
    this.worker.onerror = ({ message }: Partial<ErrorEvent>) =>
      this.replace(message ?? "worker.js did not load.");
    this.listener.started();
  }

  private keepCopy(script: ArrayBuffer): void {
    if (this.copy) URL.revokeObjectURL(this.copy);
    this.copy = URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
  }

  private replace(reason: string): void {
    if (this.worker) this.worker.onmessage = this.worker.onerror = null;
    this.worker?.terminate();
    this.worker = undefined;
    this.listener.failed(
      this.failures > 0 ? reason.replace(/^Uncaught /, "").slice(0, maxReasonLength) : undefined,
    );
    download("worker.js").then(
      (script) => this.keepCopy(script),
      (error: unknown) => {
        if (error instanceof Outdated) this.listener.outdated();
        else console.warn("No relay gave the Worker's script", error);
      },
    );
    const pauseMs = Math.min(firstPauseMs * 2 ** this.failures++, longestPauseMs);
    clearTimeout(this.timer);
    this.timer = setTimeout(this.start.bind(this), spread(pauseMs));
  }
}
