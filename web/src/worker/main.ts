import type { ToWorker } from "../terms";
import { Driver } from "./driver";

const driver = new Driver();
const loading = driver.load();

// Orders that come while the core loads wait on its promise, in order.
self.onmessage = ({ data: order }: MessageEvent<ToWorker>) => {
  loading.then(driver.obey.bind(driver, order)).catch((error: unknown) => {
    reportError(error);
  });
};
