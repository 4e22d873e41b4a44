// An LTI 1.3 platform. Its OpenID half is npm's oidc-provider, and only LTI's claims and the course page are ours.
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import Provider, { interactionPolicy } from "oidc-provider";
import { observe, Tab } from "./browser.js";
import { closeWith, freePort, until } from "./processes.js";

const clientId = "holdfast";

/** An account's id is the person's, the course's and the role, with slashes. */
function claimsOf(account) {
  const [sub, course, role] = account.split("/");
  const lti = {
    message_type: "LtiResourceLinkRequest",
    version: "1.3.0",
    deployment_id: "1",
    resource_link: { id: "lectures" },
    context: { id: course, title: `The course ${course}` },
    roles: [`http://purl.imsglobal.org/vocab/lis/v2/membership#${role}`],
  };
  const named = Object.entries(lti).map(([name, value]) => [
    `https://purl.imsglobal.org/spec/lti/claim/${name}`,
    value,
  ]);
  return { sub, name: `Student ${sub}`, ...Object.fromEntries(named) };
}

function makeProvider(issuer, tool, enrolments) {
  const client = {
    client_id: clientId,
    // Only such a client may have an http:// address.
    application_type: "native",
    redirect_uris: [`${tool}/lti/launch`],
    response_types: ["id_token"],
    grant_types: ["implicit"],
    token_endpoint_auth_method: "none",
  };
  return new Provider(issuer, {
    clients: [client, { ...client, client_id: "own", redirect_uris: [`${issuer}/home`] }],
    jwks: {
      keys: [generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" })],
    },
    cookies: { keys: ["for a test"], long: { sameSite: "lax" } },
    claims: { openid: Object.keys(claimsOf("")) },
    extraParams: ["lti_message_hint"],
    ttl: { Grant: 3600, IdToken: 300, Interaction: 3600, Session: 3600 },
    features: { devInteractions: { enabled: false } },
    // A sign-in, and no consent.
    interactions: { policy: interactionPolicy.base().slice(0, 1) },
    findAccount: (_, accountId) => ({ accountId, claims: () => claimsOf(enrolments.get(accountId)) }),
    async loadExistingGrant({ oidc }) {
      const grant = new oidc.provider.Grant({
        clientId: oidc.client.clientId,
        accountId: oidc.session.accountId,
      });
      grant.addOIDCScope("openid");
      await grant.save();
      return grant;
    },
  });
}

/** As a real platform's must, its session's cookie comes back with a request that the tool has begun. */
function sendCookiesToAnySite(response) {
  const { setHeader } = response;
  const anySite = (cookies) =>
    [cookies].flat().map((each) => each.replace("samesite=lax", "samesite=none; secure"));
  response.setHeader = (name, value) =>
    setHeader.call(response, name, /set-cookie/i.test(name) ? anySite(value) : value);
}

/** It is at `localhost` and the campus at 127.0.0.1, which browsers take for two sites. */
export async function makePlatform(scope) {
  const port = await freePort();
  const issuer = `http://localhost:${port}`;
  const enrolments = new Map();

  async function serve(tool) {
    const provider = makeProvider(issuer, tool, enrolments);
    const server = createServer(async (request, response) => {
      sendCookiesToAnySite(response);
      const page = (html) => response.setHeader("Content-Type", "text/html").end(html);
      const { pathname, searchParams } = new URL(request.url, issuer);
      if (pathname === "/home") return page("<h1 id=home>Signed in</h1>");
      if (pathname.startsWith("/interaction")) {
        const { params } = await provider.interactionDetails(request, response);
        return provider.interactionFinished(request, response, { login: { accountId: params.login_hint } });
      }
      if (pathname !== "/course") return provider.callback()(request, response);
      const fields = {
        iss: issuer,
        client_id: clientId,
        login_hint: searchParams.get("person"),
        lti_message_hint: "{}",
        target_link_uri: `${tool}/lti/launch`,
      };
      return page(`<iframe name=tool width=1100 height=650 allow="autoplay ${tool}" allowfullscreen></iframe>
        <form method=post target=tool action="${tool}/lti/login">
        ${Object.entries(fields)
          .map(([name, value]) => `<input type=hidden name=${name} value="${value}">`)
          .join("")}
        </form><script>document.forms[0].submit()</script>`);
    });
    await once(server.listen(port, "127.0.0.1"), "listening");
    closeWith(scope, server);
  }

  return {
    serve,
    section: `[lti]
      issuer = "${issuer}"
      client_id = "${clientId}"
      deployments = ["1"]
      auth_url = "${issuer}/auth"
      keys_url = "http://127.0.0.1:${port}/jwks"\n`,
    /** Signs `person` in, in a browser or a context that is theirs alone. Gives the course page's frame. */
    async visit(browser, person, course, role = "Learner", inPage = []) {
      enrolments.set(person, `${person}/${course}/${role}`);
      const page = await browser.newPage();
      page.setDefaultTimeout(120_000);
      for (const script of [observe, ...inPage]) await page.evaluateOnNewDocument(script);
      const signIn = {
        client_id: "own",
        redirect_uri: `${issuer}/home`,
        scope: "openid",
        response_type: "id_token",
        nonce: "1",
        login_hint: person,
      };
      await page.goto(`${issuer}/auth?${new URLSearchParams(signIn)}`);
      await page.waitForSelector("#home");
      await page.goto(`${issuer}/course?person=${person}`);
      const isTools = (frame) => frame.url().startsWith("http://127.0.0.1");
      const frame = await until("the launch", () => page.frames().find(isTools));
      await frame.waitForSelector("#player, main");
      return new Tab(page, frame);
    },
  };
}

/** Clicks the frame's first such link, and gives the window that it opens, once that is at `path`. */
export async function openWindow(tab, path, link = "a") {
  await tab.frame.click(link);
  const isThere = (page) => page.url().includes(path);
  return until(`a window at ${path}`, async () => (await tab.page.browserContext().pages()).find(isThere));
}
