import type { ToWorker } from "../terms";
import { useFolder, useMirrors } from "./download";
import { Driver } from "./driver";

// It may run from a blob, whose own address says nothing.
useFolder(self.name);
const driver = new Driver();
let loading: Promise<void> | undefined;

// Orders that come while the core loads wait on its promise, in order.
self.onmessage = ({ data: order }: MessageEvent<ToWorker>) => {
  // The first order names the relays, any of which has the files.
  if ("invitation" in order) useMirrors(order.invitation.contacts);
  loading ??= driver.load();
  loading.then(driver.obey.bind(driver, order)).catch((error: unknown) => {
    reportError(error);
  });
};
