// Child processes that never outlive the test that started them.
import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { basename, dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export { sleep };
export const holdfast =
  process.env.HOLDFAST ?? fileURLToPath(new URL("../../../build/holdfast", import.meta.url));

const patienceMs = 45_000;
const maxLogLength = 1 << 20;
const children = new Set();
const underUnit = join(dirname(holdfast), "under-unit");
// All that a server may write in.
const folders = mkdtempSync(join(tmpdir(), "holdfast-browser-"));
let hasFailed = false;
process.on("exit", () => {
  children.forEach((child) => child.kill("SIGKILL"));
  if (!hasFailed) rmSync(folders, { recursive: true, force: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

function keepLogs(logs) {
  hasFailed = true;
  const folder = mkdtempSync(`${folders}/logs-`);
  logs.forEach(({ command, log }, index) => writeFileSync(`${folder}/${index}.log`, `${command}\n${log}`));
  console.error(`Its files are kept in ${folders}, and its logs in ${basename(folder)}`);
}

/** Runs `body`, then undoes what it started, newest first. If it fails, its folders and logs are kept. */
export async function withScope(body) {
  const cleanups = [];
  // A cleanup that fails must not leave the rest running, or the test would never end.
  const undo = async () => {
    if (cleanups.length > 0) await Promise.resolve().then(cleanups.shift()).finally(undo);
  };
  const scope = { defer: (cleanup) => cleanups.unshift(cleanup), logs: [] };
  try {
    return await body(scope);
  } catch (error) {
    keepLogs(scope.logs);
    throw error;
  } finally {
    await undo();
  }
}

/** Of an HTTP server. Debian's Node.js 18 gives nothing from close(), so the two calls cannot be chained. */
export function closeWith(scope, server) {
  scope.defer(() => {
    server.close();
    server.closeAllConnections();
  });
}

export function makeFolder(scope) {
  const folder = mkdtempSync(`${folders}/`);
  scope.defer(() => hasFailed || rmSync(folder, { recursive: true, force: true, maxRetries: 5 }));
  return folder;
}

function endGroupWith(scope, leader) {
  const group = {
    kill(signal) {
      try {
        if (children.delete(group)) process.kill(-leader.pid, signal);
      } catch (error) {
        if (error.code !== "ESRCH") throw error;
      }
    },
  };
  children.add(group);
  leader.once("close", () => children.delete(group));
  scope.defer(() => group.kill("SIGKILL"));
}

/** A server gets its unit's restrictions, if the program was built with its tests. */
function asPackaged(program, args) {
  const unit = ["", "@"]
    .map((mark) =>
      join(fileURLToPath(import.meta.url), `../../../../packaging/holdfast-${args[0]}${mark}.service`),
    )
    .find(existsSync);
  const isServer = basename(program) === "holdfast" && unit && existsSync(underUnit);
  return [...(isServer ? [underUnit, unit, folders] : []), program, ...args.map(String)];
}

/** The result has `log`, `firstLine`, `exited`, `stdin` and `stop(signal)`. */
export function start(scope, program, args, { env = {}, stopSignal = "SIGKILL" } = {}) {
  // Its encoders outlive it, and keep its pipes open.
  const isAgent = args[0] === "agent";
  const [first, ...rest] = asPackaged(program, args);
  const child = spawn(first, rest, { env: { ...process.env, ...env }, detached: isAgent });
  children.add(child);
  const exited = once(child, isAgent ? "exit" : "close").finally(() => children.delete(child));
  if (isAgent) endGroupWith(scope, child);
  const command = [program, ...args].join(" ");
  const running = { command, log: "", exited, stdin: child.stdin, pid: child.pid };
  scope.logs?.push(running);
  child.stderr.on("data", (text) => (running.log = (running.log + text).slice(-maxLogLength)));
  running.lines = createInterface(child.stdout);
  running.firstLine = new Promise((resolve, reject) => {
    running.lines.once("line", resolve);
    exited.then(() => reject(new Error(`${command} ended: ${running.log}`)), reject);
  });
  running.firstLine.catch(() => {});
  running.stop = (signal = stopSignal) => {
    child.kill(signal);
    return exited;
  };
  scope.defer(() => running.stop());
  return running;
}

export async function runToEnd(scope, program, args) {
  const running = start(scope, program, args);
  let text = "";
  running.lines.on("line", (line) => (text += `${line}\n`));
  const [code] = await running.exited;
  return { code, text: text + running.log };
}

/**
 * A port that is free for TCP and for UDP, above the operator's tests' and below those that the kernel hands out.
 * A socket on the next port claims it for as long as this process runs, so that no test is given it again.
 * An abstract socket cannot: Debian's Node.js 18 gives them all one name.
 */
export async function freePort() {
  for (;;) {
    const port = 30_000 + 2 * Math.floor(Math.random() * 1384);
    const claim = createServer().unref();
    claim.listen(port + 1, "127.0.0.1");
    if (!(await once(claim, "listening").catch(() => false))) continue;
    const sockets = [createServer().listen(port, "127.0.0.1"), createSocket("udp4").bind(port, "127.0.0.1")];
    const bound = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
    await Promise.all(sockets.map((socket) => new Promise((resolve) => socket.close(resolve))));
    if (bound.every(({ status }) => status === "fulfilled")) return port;
  }
}

/** Waits for progress, with time enough for a busy machine. Returns what `probe` found. */
export async function until(what, probe, describe = () => "") {
  const deadline = Date.now() + patienceMs;
  while (Date.now() < deadline) {
    const found = await probe();
    if (found) return found;
    await sleep(50);
  }
  throw new Error(`gave up waiting for ${what} ${await describe()}`);
}
