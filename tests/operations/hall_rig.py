"""A pool whose ingest host takes RTMP, RTMPS and WHIP."""

import secrets

from pool_rig import PoolRig
from rig import free_port

WHIP_PAGE = """<canvas width=320 height=180></canvas><script type=module>
const canvas = document.querySelector("canvas"), pen = canvas.getContext("2d");
let sent = 0;
setInterval(() => { pen.fillStyle = sent < 50 ? "#101010" : "#202020"; pen.fillRect(0, 0, 320, 180); }, 33);
const mixer = new AudioContext(), tone = new OscillatorNode(mixer, {frequency: 400});
const sound = tone.connect(new GainNode(mixer, {gain: 0.125})).connect(mixer.createMediaStreamDestination());
tone.start();
const peer = window.peer = new RTCPeerConnection();
for (const [stream, codec] of [[canvas.captureStream(), "video/%s"], [sound.stream, "audio/%s"]]) {
  const [track] = stream.getTracks();
  peer.addTransceiver(track, {direction: "sendonly"}).setCodecPreferences(
    RTCRtpSender.getCapabilities(track.kind).codecs.filter((each) => each.mimeType === codec));
}
await peer.setLocalDescription();
const answer = await fetch("%s", {method: "POST", body: peer.localDescription.sdp,
  headers: {"Content-Type": "application/sdp", Authorization: "Bearer %s"}});
await peer.setRemoteDescription({type: "answer", sdp: await answer.text()});
setInterval(async () => (await peer.getStats()).forEach(({type, kind, pliCount, framesSent}) => {
  if (type !== "outbound-rtp" || kind !== "video") return;
  sent = framesSent;
  console.log(`keys asked: ${pliCount} at ${Date.now()}`);
}), 200);
</script>"""


class HallRig(PoolRig):
    def open_doors(self, *protocols):
        more = ""
        if "rtmps" in protocols:
            self.run_to_end("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
                            "-out", self.folder / "cert.pem", "-keyout", self.folder / "key.pem")
            more = 'certificate = "cert.pem"\nprivate_key = "key.pem"'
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

    def whip(self, lecture):
        return f"{'https' if 'rtmps' in self.ports else 'http'}://127.0.0.1:{self.ports['whip']}/{lecture}/whip"

    def present_by_whip(self, lecture, picture="H264", sound="opus"):
        page = self.folder / f"{secrets.token_hex(4)}.html"
        page.write_text(WHIP_PAGE % (picture, sound, self.whip(lecture), self.key(lecture)))
        browser = self.start(
            "chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--ignore-certificate-errors",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--allow-loopback-in-peer-connection",
            "--disable-features=WebRtcHideLocalIpsWithMdns", "--autoplay-policy=no-user-gesture-required",
            "--enable-logging=stderr", f"--user-data-dir={page.with_suffix('')}", page, process_group=0)
        self.addCleanup(self.kill_host, browser)
        return browser
