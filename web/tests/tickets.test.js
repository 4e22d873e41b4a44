import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInThisContext } from "node:vm";

function load(path) {
  const source = fileURLToPath(new URL(`../src/${path}`, import.meta.url));
  const script = execFileSync("esbuild", [source, "--bundle", "--global-name=exported", "--log-level=error"]);
  return runInThisContext(`${script}; exported`);
}

test("a page on loopback sends its ticket in the clear only to loopback", () => {
  globalThis.location = new URL("http://127.0.0.1:4433/");
  const { urlAt } = load("terms.ts");
  const connections = new (load("worker/connections.ts").Connections)({});
  let dialled;
  globalThis.WebSocket = function (url) {
    dialled = url;
  };
  const schemesAt = (contact) => {
    connections.connect(1, contact, "WebSocket");
    return [urlAt(contact, "join"), dialled].map((url) => new URL(url).protocol);
  };
  for (const contact of ["127.0.0.2:4433#pin", "[::1]:4433", "localhost:4433"])
    assert.deepEqual(schemesAt(contact), ["http:", "ws:"], contact);
  for (const contact of ["192.0.2.1:4433#pin", "[2001:db8::1]:4433", "127.0.0.1.example.edu:4433"])
    assert.deepEqual(schemesAt(contact), ["https:", "wss:"], contact);
});
