// WebKitGTK, through its WebDriver. It has no headless mode, so it gets a display.
import { Tab } from "./browser.js";
import { startDisplay } from "./desktop.js";
import { freePort, makeFolder, start, until } from "./processes.js";

/** `options` are those of its JavaScript engine, as variables of the environment. */
export async function launchWebKit(scope, options = {}) {
  const display = await startDisplay(scope, 1280, 720);
  const port = await freePort();
  const home = makeFolder(scope);
  const env = { DISPLAY: display.name, XDG_CACHE_HOME: home, XDG_DATA_HOME: home, NO_AT_BRIDGE: "1" };
  const driver = start(scope, "WebKitWebDriver", [`--port=${port}`], { env: { ...env, ...options } });
  async function ask(method, path, body) {
    const answer = await fetch(`http://127.0.0.1:${port}${path}`, { method, body: JSON.stringify(body) });
    const { value } = await answer.json();
    if (!answer.ok) throw new Error(`${value.error}: ${value.message} ${driver.log}`);
    return value;
  }
  await until("WebKit's driver", () => ask("GET", "/status").catch(() => undefined));
  const { sessionId } = await ask("POST", "/session", { capabilities: { alwaysMatch: {} } });
  const session = `/session/${sessionId}`;
  scope.defer(() => ask("DELETE", session));
  const page = {
    evaluate: (script, ...args) =>
      ask("POST", `${session}/execute/sync`, { script: `return (${script})(...arguments)`, args }),
    screenshot: async () => Buffer.from(await ask("GET", `${session}/screenshot`), "base64"),
    /** With no window manager the window cannot be sized, so the player is. */
    setViewport: (size) =>
      page.evaluate(({ width, height }) => {
        Object.assign(document.getElementById("player").style, {
          width: `${width}px`,
          height: `${height}px`,
        });
      }, size),
  };
  return {
    pid: driver.pid,
    async open(url) {
      await ask("POST", `${session}/url`, { url });
      return new Tab(page, page);
    },
  };
}
