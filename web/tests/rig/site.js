// Other sites: a course page around the player, and a proxy in front of it.
import { once } from "node:events";
import { createServer } from "node:http";
import { Tab } from "./browser.js";
import { closeWith } from "./processes.js";

/** As "/worker.js". */
export const withoutHash = (path) => path.replace(/^\/v\/\w+/, "");

export async function serve(scope, answer) {
  const server = createServer(answer).listen(0, "127.0.0.1");
  await once(server, "listening");
  closeWith(scope, server);
  return server;
}

/** `reload()` reloads the course page, and gives the Tab of its new frame. `link` may be a function. */
export async function openInCourse(scope, browser, link, attributes = "", options = {}) {
  const course = await serve(scope, (_, response) => {
    response.setHeader("Content-Type", "text/html");
    const frame = `<iframe src="${link.call?.() ?? link}" ${attributes} allow="autoplay; fullscreen"></iframe>`;
    response.end(`<!doctype html><h1>Course</h1>${frame}`);
  });
  const { page } = await Tab.open(browser, `http://localhost:${course.address().port}/`, options);
  async function framed() {
    const frame = await (await page.waitForSelector("iframe")).contentFrame();
    await frame.waitForSelector("#player");
    return Object.assign(new Tab(page, frame), { reload: () => page.reload().then(framed) });
  }
  return framed();
}

/** Passes requests on to `url`, unless `meddle(path, headers, body)` gives a [status, headers, body] of its own. */
export async function startProxy(scope, url, meddle) {
  const server = await serve(scope, async (request, response) => {
    const answer = await fetch(new URL(request.url, url));
    const body = Buffer.from(await answer.arrayBuffer());
    const headers = { "content-type": answer.headers.get("content-type") };
    const sent = meddle(withoutHash(request.url).split("?")[0], headers, body) ?? [
      answer.status,
      headers,
      body,
    ];
    response.writeHead(sent[0], sent[1]).end(sent[2]);
  });
  server.on("upgrade", (_, socket) => socket.on("error", () => {}).end("HTTP/1.1 403 Forbidden\r\n\r\n"));
  return `http://127.0.0.1:${server.address().port}/`;
}
