import type { ToWorker } from "../terms";
import { Driver } from "./driver";

let loading: Promise<Driver> | undefined;

async function load(ticket: string | null): Promise<Driver> {
  const driver = new Driver(ticket);
  await driver.load();
  return driver;
}

// Orders that come while the core loads wait on its promise, in order.
self.onmessage = ({ data: order }: MessageEvent<ToWorker>) => {
  if (order.type === "start") loading = load(order.ticket);
  loading?.then((driver) => { driver.obey(order); }).catch(reportError);
};
