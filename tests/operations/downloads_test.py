"""What clients with no ticket can make a relay hold."""

import json
import re
import socket
import ssl
import unittest
from pathlib import Path

from rig import HOLDFAST, ProcessTest

CONNECTIONS = 400
MOST_KB_EACH = 50


class DownloadsTest(ProcessTest):
    def kb_for_each(self, *arguments, wrap=lambda link: link):
        relay = self.start(HOLDFAST, "relay", "--listen", "127.0.0.1:0", *arguments)
        port = json.loads(relay.stdout.readline())["viewer_port"]

        def peak_kb():
            return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{relay.pid}/status").read_text())[1])

        before, links = peak_kb(), []
        for _ in range(CONNECTIONS):
            link = socket.socket()
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            link.connect(("127.0.0.1", port))
            links.append(self.enterContext(wrap(link)))
            links[-1].sendall(b"GET /viewer.wasm HTTP/1.1\r\n\r\n")
        for link in links:
            self.assertEqual(link.recv(12), b"HTTP/1.1 200")
        return (peak_kb() - before) / CONNECTIONS

    def test_a_download_that_is_not_read_holds_no_copy_of_its_file(self):
        self.assertLess(self.kb_for_each(), MOST_KB_EACH)

    def test_nor_does_one_over_https(self):
        chain, key = self.folder / "chain.pem", self.folder / "key.pem"
        self.run_to_end("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                        "-subj", "/CN=localhost", "-out", chain, "-keyout", key)
        tls = ssl.create_default_context(cafile=chain)
        each = self.kb_for_each("--certificate", chain, "--private-key", key,
                                wrap=lambda link: tls.wrap_socket(link, server_hostname="localhost"))
        self.assertLess(each, MOST_KB_EACH)


if __name__ == "__main__":
    unittest.main()
