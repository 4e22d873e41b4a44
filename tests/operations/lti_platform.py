"""A learning platform that signs whatever a test asks, and a browser's steps through a launch."""

import base64
import http.client
import http.server
import json
import secrets
import subprocess
import threading
import time
from urllib.parse import parse_qsl, urlencode, urlsplit

ISSUER, CLIENT = "https://lms.example.edu", "holdfast"
LTI = "https://purl.imsglobal.org/spec/lti/claim/"
ROLES = "http://purl.imsglobal.org/vocab/lis/v2/"


def encoded(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*arguments, data=b""):
    return subprocess.run(["openssl", *arguments], input=data, capture_output=True, check=True).stdout


def request(port, target, form=None, cookie=""):
    """Gives the response, with its `text`."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request("GET" if form is None else "POST", target, form and urlencode(form), {"Cookie": cookie})
    response = connection.getresponse()
    response.text = response.read().decode()
    connection.close()
    return response


class Platform:
    def __init__(self, test):
        self.key = test.folder / "platform.pem"
        self.is_up = True
        self.rotate_key()
        platform = self

        class Keys(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response_only(200 if platform.is_up else 500)
                self.end_headers()
                self.wfile.write(json.dumps({"keys": [platform.public]}).encode())

        self.server = test.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Keys))
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        test.addCleanup(self.server.shutdown)

    def rotate_key(self):
        openssl("genrsa", "-out", self.key, "2048")
        modulus = bytes.fromhex(openssl("rsa", "-in", self.key, "-noout", "-modulus").decode().partition("=")[2])
        self.public = {"kty": "RSA", "kid": secrets.token_hex(4), "n": encoded(modulus), "e": "AQAB"}

    def section(self):
        return f"""[lti]
            issuer = "{ISSUER}"
            client_id = "{CLIENT}"
            deployments = ["1"]
            auth_url = "{ISSUER}/auth?site=1"
            keys_url = "http://127.0.0.1:{self.server.server_port}/keys"\n"""

    def sign(self, claims):
        header = {"alg": "RS256", "kid": self.public["kid"]}
        text = ".".join(encoded(json.dumps(part).encode()) for part in (header, claims))
        return f"{text}.{encoded(openssl('dgst', '-sha256', '-sign', self.key, data=text.encode()))}"

    def login(self, port, claims):
        """Gives the form that the platform has the browser post, and the browser's cookie."""
        first = request(port, "/lti/login", {"iss": ISSUER, "client_id": CLIENT, "login_hint": "a b&c"})
        cookie = "other=1; " + first.headers["Set-Cookie"].partition(";")[0]
        second = request(port, "/lti/login?" + urlsplit(first.headers["Location"]).query, cookie=cookie)
        asked = dict(parse_qsl(urlsplit(second.headers["Location"]).query))
        assert (asked["login_hint"], asked["site"]) == ("a b&c", "1"), asked
        usual = {"iss": ISSUER, "aud": CLIENT, "sub": "ada", "nonce": asked["nonce"], "iat": int(time.time()),
                 "exp": int(time.time()) + 300, LTI + "version": "1.3.0", LTI + "deployment_id": "1",
                 LTI + "message_type": "LtiResourceLinkRequest", LTI + "context": {"id": "7", "title": "Algebra I"},
                 LTI + "roles": [ROLES + "membership#Learner"]}
        return {"id_token": self.sign(usual | claims), "state": asked["state"]}, cookie

    def launch(self, port, claims):
        return request(port, "/lti/launch", *self.login(port, claims))
