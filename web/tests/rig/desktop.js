// Real X displays, and a lecture going on in one.
import { join } from "node:path";
import { launch } from "./browser.js";
import { makeFolder, start } from "./processes.js";

export async function startDisplay(scope, width, height) {
  const folder = makeFolder(scope);
  const args = ["-displayfd", 1, "-screen", 0, `${width}x${height}x24`, "-nolisten", "tcp", "-fbdir", folder];
  const server = start(scope, "Xvfb", args, { stopSignal: "SIGTERM" });
  return { name: `:${await server.firstLine}`, framebuffer: join(folder, "Xvfb_screen0"), width, height };
}

export function fillDisplay({ name, width, height }, browserName = "chromium") {
  const placing = {
    // Chromium shaves a pixel off a window that is exactly the size of its display.
    chromium: ["--test-type", "--window-position=0,0", `--window-size=${width + 1},${height + 1}`],
    firefox: ["--width", String(width), "--height", String(height)],
  };
  return { display: name, args: ["--kiosk", ...placing[browserName]] };
}

export async function startDesktop(scope, width = 2560, height = 1440) {
  const display = await startDisplay(scope, width, height);
  const browser = await launch(scope, "chromium", fillDisplay(display));
  const [page] = await browser.pages();
  await page.goto(new URL("desktop.html", import.meta.url).href);
  return { display, page, encoderArgs: ["--input", `x11grab:${display.name}`] };
}
