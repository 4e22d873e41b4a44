// The Worker that codes and sends. A hidden tab's own timers would run twice a second at best.
import type { Order, Report, Source } from "../terms";
import { PictureCoder } from "./picture_coder";
import { SoundCoder } from "./sound_coder";
import { StallWatch } from "./stall_watch";
import { Uplink } from "./uplink";

const roundMs = 50;
const slowLagMs = 2000;

let fault: string | undefined;
let isPaused = false;
const sources: Partial<Record<Source, ReadableStream<VideoFrame>>> = {};
const stalls = new StallWatch();
const fail = (cause: Error): void => void (fault = cause.message);
const uplink: Uplink = new Uplink(() => pictures.work());
const sound = new SoundCoder((chunk) => uplink.sendSound(chunk, isPaused), fail);
const pictures = new PictureCoder(uplink, () => sound.clockMs, fail);

function drain<Item>(stream: ReadableStream<Item>, write: (item: Item) => void): void {
  stream.pipeTo(new WritableStream({ write })).catch(fail);
}

/** A source that has been let go may still have a picture on its way. */
function turnTo(source: Source, frames: ReadableStream<VideoFrame> | undefined): void {
  sources[source] = frames;
  pictures.put(source);
  if (frames)
    drain(frames, (frame) => (sources[source] === frames ? pictures.put(source, frame) : frame.close()));
}

onmessage = ({ data: order }: MessageEvent<Order>) => {
  switch (order.kind) {
    case "hosts":
      uplink.setHosts(order.urls);
      break;
    case "screen":
    case "camera":
      turnTo(order.kind, order.frames);
      break;
    case "view":
      pictures.setView(order.view);
      break;
    case "sound":
      drain(order.samples, (samples) => {
        stalls.onSamples(samples.duration / 1000);
        sound.put(samples);
      });
      break;
    case "pause":
      ({ isPaused } = order);
      pictures.setPaused(isPaused);
  }
};

setInterval(() => {
  stalls.onRound(roundMs);
  uplink.tend();
  pictures.work();
  const { hosts, isLive, refusal, hasSlept, lagMs } = uplink;
  const report: Report = {
    hosts,
    isLive,
    refusal,
    fault,
    hasSlept,
    isSlow: lagMs > slowLagMs,
    isSoundStalled: stalls.isStalled,
    peak: sound.takePeak(),
  };
  postMessage(report);
}, roundMs);
