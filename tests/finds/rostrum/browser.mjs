// One tab for rig.py. Each line of its input is an expression, and each line of its output is the value.
import { join } from "node:path";
import { createInterface } from "node:readline";

const [checkout, link, colour] = process.argv.slice(2);
const part = (name) => import(join(checkout, "web/tests/rig", `${name}.js`));
const rig = Object.assign({}, ...(await Promise.all(["browser", "presenter", "replay"].map(part))));
const args = [
  "--disable-background-networking",
  "--ignore-certificate-errors",
  "--autoplay-policy=no-user-gesture-required",
  "--disable-features=WebRtcHideLocalIpsWithMdns",
  ...rig.presenterArgs,
];

function noteCaptions() {
  window.lines = [];
  new MutationObserver((changes) => {
    for (const { target, addedNodes } of changes)
      if (target.id === "captions") for (const row of addedNodes) window.lines.push(row.textContent);
  }).observe(document, { subtree: true, childList: true });
}

const browser = await rig.launch({ defer() {} }, "chromium", { args });
globalThis.tab = await (colour
  ? rig.Presenter.open(browser, link, colour)
  : rig.Rewinder.open(browser, link, { inPage: [noteCaptions], viewport: { width: 800, height: 450 } }));
for await (const line of createInterface(process.stdin)) {
  const value = await (async () => eval(JSON.parse(line)))().catch((error) => ({ error: String(error) }));
  console.log(JSON.stringify(value ?? null));
}
