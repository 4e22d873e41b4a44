"""The project's own learning platform for tests, on the clients' host, and a browser's steps through a launch."""
import http.server
import json
import ssl
import sys
import threading
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlencode

from kit import CLIENTS, dns

sys.path.append(str(Path(sys.argv[1]).resolve().parents[1] / "tests/operations"))
import lti_platform  # noqa: E402

SETTINGS = {"lti": f'''issuer = "{lti_platform.ISSUER}"
client_id = "{lti_platform.CLIENT}"
deployments = ["1"]
auth_url = "{lti_platform.ISSUER}/auth?site=1"
keys_url = "https://{dns(CLIENTS)}:8000/keys"'''}


class Platform(lti_platform.Platform):
    """Its `login` and `launch` take a relay's name."""

    def __init__(self, campus):
        self.key = campus.folder / "platform.pem"
        self.rotate_key()
        platform = self

        class Keys(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                keys = json.dumps({"keys": [platform.public]}).encode()
                self.send_response_only(200)
                self.send_header("Content-Length", len(keys))
                self.end_headers()
                self.wfile.write(keys)

        def request(relay, target, form=None, cookie=""):
            status, text, headers = campus.fetch(relay, target, form and urlencode(form), {"Cookie": cookie}, 20)
            return SimpleNamespace(status=status, text=text.decode(), headers=headers)

        self.request = lti_platform.request = request
        server, tls = http.server.ThreadingHTTPServer(("", 8000), Keys), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(campus.folder / "fullchain.pem", campus.folder / "privkey.pem")
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
