// Students who sign in at random moments, once each, and then ask /join. It signs as their platform would.
// It prints one line of JSON: [id, outcome, began, took] for each. rush.py starts several of these.
import crypto from "node:crypto";
import fs from "node:fs";
import net from "node:net";

const { key, kid, ports, rate, seconds, open, courses, ends, share, startAt } = JSON.parse(
  fs.readFileSync(0),
);
const LTI = "https://purl.imsglobal.org/spec/lti/claim/";
const ISSUER = "https://lms.example.edu";
const secret = crypto.createPrivateKey(fs.readFileSync(key));
const now = () => Date.now() / 1000;
const sleep = (s) => new Promise((done) => setTimeout(done, s * 1000));
const encoded = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");

// Node's own client would take more CPU than the servers.
class Browser {
  cookie = "";

  constructor(port, localAddress) {
    this.socket = net.connect({ host: "127.0.0.1", port, localAddress, noDelay: true }).setEncoding("latin1");
    this.socket.on("error", () => {}).on("close", () => this.fail?.(new Error("closed")));
    let text = "";
    this.socket.on("data", (more) => {
      text += more;
      const end = text.indexOf("\r\n\r\n") + 4;
      const head = text.slice(0, end);
      const header = (name) => new RegExp(`\r\n${name}: (.*)`, "i").exec(head)?.[1];
      if (end < 4 || text.length < end + Number(header("content-length"))) return;
      this.done({ status: Number(text.slice(9, 12)), header, body: text.slice(end) });
      text = "";
    });
  }

  ask(target, form) {
    const body = form ? new URLSearchParams(form).toString() : "";
    this.socket.write(
      `${form ? "POST" : "GET"} ${target} HTTP/1.1\r\nHost: a\r\nCookie: ${this.cookie}\r\n` +
        `Content-Length: ${body.length}\r\n\r\n${body}`,
    );
    return new Promise((done, fail) => Object.assign(this, { done, fail }));
  }

  async follow(target, form) {
    const answer = await this.ask(target, form);
    if (answer.status !== 303) throw new Error(`${target.slice(5, 11)} ${answer.status}`);
    this.cookie ||= answer.header("set-cookie").split(";")[0];
    return new URL(answer.header("location"));
  }

  async login(id, course) {
    const again = await this.follow("/lti/login", { iss: ISSUER, client_id: "holdfast", login_hint: id });
    const asked = (await this.follow("/lti/login" + again.search)).searchParams;
    const text = `${encoded({ alg: "RS256", kid })}.${encoded({
      iss: ISSUER,
      aud: "holdfast",
      sub: id,
      name: `Name of ${id}`,
      email: `${id}@example.edu`,
      nonce: asked.get("nonce"),
      exp: Math.floor(now()) + 300,
      [LTI + "version"]: "1.3.0",
      [LTI + "deployment_id"]: "1",
      [LTI + "message_type"]: "LtiResourceLinkRequest",
      [LTI + "context"]: { id: `${course}`, title: `Course ${course}` },
    })}`;
    const signature = crypto.sign("sha256", Buffer.from(text), secret).toString("base64url");
    return { id_token: `${text}.${signature}`, state: asked.get("state") };
  }
}

// A few classes are large, and a tenth come for a course that has nothing on.
function drawCourse() {
  const [kind, place] = [Math.random(), Math.random()];
  return Math.floor(kind < 0.1 ? open + place * (courses - open) : place ** 3 * open);
}

async function signIn(browser, id, number, finish) {
  const course = drawCourse();
  const form = await browser.login(id, course);
  const isRefused = async (words) => {
    const answer = await browser.ask("/lti/launch", form);
    if (answer.status === 503) throw new Error("launch 503");
    return answer.status === 403 && answer.body.includes(words);
  };
  if (id.startsWith("revoked")) return (await isRefused("withdrawn")) ? "revoked" : "WRONG: not revoked";
  const ticket = (await browser.follow("/lti/launch", form)).hash.slice("#ticket=".length);
  const door = await browser.ask(`/join?ticket=${ticket}`);
  finish();
  const { sub, stream, exp } = JSON.parse(Buffer.from(ticket.split(".")[1], "base64url"));
  const lasts = ends[course] > now() + 14_400 ? exp === ends[course] : Math.abs(exp - now() - 14_400) < 30;
  if (sub !== id || stream !== `c${course}` || !lasts) return "WRONG: ticket";
  if (course < open ? door.status !== 200 : !door.body.includes("not_yet_valid"))
    return `join ${door.status}`;
  return number % 50 === 0 && !(await isRefused("used already")) ? "WRONG: used twice" : "in";
}

async function student(number, began) {
  const id = number % 100 === 99 ? `revoked-${number % 1000}` : `s${Math.floor(startAt)}-${share}-${number}`;
  const from = `127.${90 + share}.${(number >> 7) & 255}.${1 + (number & 127)}`;
  const browser = new Browser(ports[Math.floor(Math.random() * ports.length)], from);
  let ended;
  const outcome = await signIn(browser, id, number, () => (ended = now())).catch((error) => error.message);
  browser.socket.destroy();
  return [id, outcome, began, (ended ?? now()) - began];
}

// A wait counts from when the student was due, so a late start of this program hides nothing.
const all = [];
for (let due = startAt; due < startAt + seconds; due -= Math.log(1 - Math.random()) / rate) {
  if (due > now()) await sleep(due - now());
  all.push(student(all.length, due));
}
console.log(JSON.stringify(await Promise.all(all)));
