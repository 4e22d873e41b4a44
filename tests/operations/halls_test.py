"""Halls that present by RTMP, RTMPS and WHIP."""

import os
import signal
import socket
import ssl
import unittest
import urllib.error
import urllib.request
from pathlib import Path

from pool_rig import PoolRig, runs
from rig import free_port, until

WHIP_PAGE = """<canvas width=320 height=180></canvas><script type=module>
const canvas = document.querySelector("canvas"), pen = canvas.getContext("2d");
setInterval(() => { pen.fillStyle = `hsl(${Date.now() / 20 & 255} 50 50)`; pen.fillRect(0, 0, 320, 180); }, 33);
const peer = window.peer = new RTCPeerConnection();
peer.addTransceiver(canvas.captureStream().getTracks()[0], {direction: "sendonly"}).setCodecPreferences(
  RTCRtpSender.getCapabilities("video").codecs.filter((each) => each.mimeType === "video/%s"));
await peer.setLocalDescription();
const answer = await fetch("%s", {method: "POST", body: peer.localDescription.sdp,
  headers: {"Content-Type": "application/sdp", Authorization: "Bearer %s"}});
await peer.setRemoteDescription({type: "answer", sdp: await answer.text()});
</script>"""


class HallsTest(PoolRig):
    def open_doors(self, *protocols, more=""):
        self.ports = {protocol: free_port() for protocol in protocols}
        with self.hosts_config.open("a") as config:
            config.write(f"[ingest]\n{more}\n")
            config.writelines(f'{protocol}_listen = "127.0.0.1:{port}"\n' for protocol, port in self.ports.items())
        self.kill(self.ingest)
        self.serve_ingest()

    def key(self, lecture):
        return self.url(lecture).rpartition("=")[2]

    def rtmp(self, lecture, key, scheme="rtmp"):
        return f"{scheme}://127.0.0.1:{self.ports[scheme]}/{lecture}?key={key}"

    def gateways(self):
        return [int(pid) for task in Path(f"/proc/{self.ingest.pid}/task").glob("*/children")
                for pid in task.read_text().split()]

    def test_rtmp_and_rtmps_take_only_the_lectures_key_and_show_nobody_the_source(self):
        self.assertEqual(self.gateways(), [])
        self.run_to_end("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
                        "-out", self.folder / "cert.pem", "-keyout", self.folder / "key.pem")
        self.open_doors("rtmp", "rtmps", more='certificate = "cert.pem"\nprivate_key = "key.pem"')
        [gateway] = self.gateways()
        physics, maths = self.book("hall-a", 0, 600)[0], self.book("hall-a", 610, 4000)[0]
        keys = {lecture: self.key(lecture) for lecture in (physics, maths)}
        ways = [self.rtmp(name, keys[maths], scheme) for name in (maths, f"{maths}-backup") for scheme in self.ports]
        until("every way in", lambda: set(ways) <= set(self.holdfast("lecture", "keys", maths).split()))
        of_page = f"https://localhost:{self.presenters_port}/lecture?lecture={maths}&key={keys[maths]}"
        trust = ssl.create_default_context(cafile=self.folder / "cert.pem")
        self.assertIn(b'"planned"', urllib.request.urlopen(of_page, context=trust).read())
        early = self.present(self.rtmp(maths, keys[maths], "rtmps"))
        for wrong in [self.present(self.rtmp(physics, key)) for key in ("", keys[maths])]:
            self.assertNotEqual(wrong.wait(), 0)
        presenter = self.present(self.rtmp(physics, keys[physics]))
        self.until_pair(physics)
        for other in (self.start("ffprobe", presenter.args[-1]), self.present(presenter.args[-1]),
                      self.present(self.url(physics))):
            self.assertNotEqual(other.wait(), 0)
        self.assertIsNone(presenter.poll())
        self.holdfast("lecture", "end", physics)
        self.assertNotEqual(presenter.wait(), 0)
        self.until_pair(maths)
        self.assertIsNone(early.poll())

        os.kill(gateway, signal.SIGKILL)
        copies = self.ingest.log.read_text().count("is copied to")
        calls = [early]

        def is_back():
            if calls[-1].poll() is not None:
                calls.append(self.present(early.args[-1]))
            return self.ingest.log.read_text().count("is copied to") > copies
        until("a call through the next MediaMTX", is_back)
        for key in keys.values():
            self.assertNotIn(key, self.ingest.log.read_text())

    def test_a_browser_presents_by_whip(self):
        self.open_doors("whip")
        lecture, ticket = self.book("hall-a")
        url = f"http://127.0.0.1:{self.ports['whip']}/{lecture}/whip"
        with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
            urllib.request.urlopen(urllib.request.Request(
                url, b"v=0", {"Content-Type": "application/sdp", "Authorization": "Bearer wrong"}))

        def present(codec):
            (self.folder / f"{codec}.html").write_text(WHIP_PAGE % (codec, url, self.key(lecture)))
            browser = self.start(
                "chromium", "--headless", "--no-sandbox", "--disable-background-networking",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--allow-loopback-in-peer-connection",
                "--disable-features=WebRtcHideLocalIpsWithMdns", f"--user-data-dir={self.folder / codec}",
                self.folder / f"{codec}.html", process_group=0)
            self.addCleanup(self.kill_host, browser)
        present("VP9")
        until("a refusal", lambda: "must be H.264" in self.ingest.log.read_text())
        present("H264")
        self.until_pair(lecture)
        self.watch(lecture, ticket)

    def test_mediamtx_ends_with_its_ingest_and_a_port_that_is_taken_is_named(self):
        self.open_doors("rtmp")
        [gateway] = self.gateways()
        self.kill(self.ingest)
        until("its end", lambda: not runs(gateway))
        with socket.create_server(("127.0.0.1", free_port())) as taken:
            port = str(taken.getsockname()[1])
            self.hosts_config.write_text(self.hosts_config.read_text().replace(f":{self.ports['rtmp']}", f":{port}"))
            self.assertRegex(self.run_to_end(*self.ingest.args[3:], code=2), f"(?s){port}.* in use.*did not start")


if __name__ == "__main__":
    unittest.main()
