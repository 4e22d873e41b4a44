"""A campus that takes WHIP, a browser that flashes and beeps together, and a measure of the recording."""
import array
import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds/podium"))
from campus_kit import CONTROL, Campus, Student, comes_true, main, say, until  # noqa: E402, F401

IN_HALL = ("nsenter", "--net=/run/netns/hall")
PAGE = """<canvas width=%(width)d height=%(height)d></canvas><script type=module>
const canvas = document.querySelector("canvas"), pen = canvas.getContext("2d");
const wait = (s) => new Promise((done) => setTimeout(done, 1000 * s));
const mixer = new AudioContext(), tone = new OscillatorNode(mixer), level = new GainNode(mixer);
const [sound] = tone.connect(level).connect(mixer.createMediaStreamDestination()).stream.getTracks();
tone.start();
let draws = true, layers;
setInterval(() => {
  const marks = Date.now() %% 4000 < 500;
  level.gain.value = marks ? 0.8 : 0.1;
  if (!draws) return;
  pen.fillStyle = marks ? "white" : "black";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.fillStyle = "gray";
  pen.fillRect(Date.now() %% 3000 / 3500 * canvas.width, 0, canvas.width / 8, canvas.height);
}, 40);
const [picture] = canvas.captureStream().getTracks(), peer = window.peer = new RTCPeerConnection();
%(before)s
const video = peer.addTransceiver(picture, {direction: "sendonly", sendEncodings: layers});
video.setCodecPreferences(RTCRtpSender.getCapabilities("video").codecs.filter((c) => c.mimeType === "video/H264"));
const audio = peer.addTransceiver(sound, {direction: "sendonly"});
peer.onconnectionstatechange = () => console.log("page: " + peer.connectionState);
await peer.setLocalDescription();
await wait(0.5);  // for its own addresses
const answer = await fetch("%(url)s", {method: "POST", body: peer.localDescription.sdp,
  headers: {"Content-Type": "application/sdp", Authorization: "Bearer %(key)s"}});
console.log("page: answered " + answer.status);
const sdp = await answer.text(), connect = () => peer.setRemoteDescription({type: "answer", sdp});
%(after)s
</script>"""


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def open_campus(folder, own_name_is="10.99.0.1"):
    """The campus is at 10.99.0.1, and the hall is a host of its own."""
    (folder / "hosts").write_text(f"127.0.0.1 localhost\n{own_name_is} present.example.edu present\n")
    shell(f"""cd {folder}; mount --bind hosts /etc/hosts; mount -t tmpfs tmpfs /run; ip netns add hall
        ip link add own0 type veth peer own1 netns hall; ip addr add 10.99.0.1/24 dev own0; ip link set own0 up
        ip -n hall addr add 10.99.0.2/24 dev own1; ip -n hall link set own1 up; ip -n hall link set lo up
        ip -n hall route add default via 10.99.0.1
        openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=present.example.edu -out cert.pem -keyout key.pem \
          -addext subjectAltName=IP:10.99.0.1 2> openssl.log""")
    os.environ["SSL_CERT_FILE"] = str(folder / "cert.pem")
    return Campus(folder, ingests=1, recorders=1, hosts="""[ingest]
        whip_listen = "0.0.0.0:8889"
        advertise = "present.example.edu"
        certificate = "cert.pem"
        private_key = "key.pem"\n""")


def open_lecture(campus, name="physics"):
    lecture = campus.book(name, record="yes")
    lecture.whip = f"https://10.99.0.1:8889/{lecture.id}/whip"
    lecture.until_encoders_run()
    time.sleep(2)
    return lecture


def present(lecture, before="", after="await connect();", width=320):
    page = lecture.campus.folder / f"page-{lecture.campus.count}.html"
    page.write_text(PAGE % {"url": lecture.whip, "key": lecture.key, "before": before, "after": after,
                            "width": width, "height": width * 9 // 16})
    return lecture.campus.start(
        "browser", *IN_HALL, "chromium", "--headless", "--no-sandbox", "--disable-gpu",
        "--disable-background-networking", "--enable-logging=stderr", "--ignore-certificate-errors",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 10.99.0.1",
        "--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns",
        "--autoplay-policy=no-user-gesture-required", f"--user-data-dir={page.with_suffix('')}", page)


def measure(film):
    def decoded(how, size):
        data = subprocess.run(["ffmpeg", "-i", film, *how.split(), "-"], capture_output=True).stdout
        return [data[at:at + size] for at in range(0, len(data), size)]

    def onsets(marks):
        return [20 * at for at in range(10, len(marks)) if marks[at] and not any(marks[at - 10:at])]
    pictures = decoded("-vf fps=50:start_time=0,scale=32:2 -pix_fmt gray -f rawvideo", 64)
    levels = [max(array.array("h", each))
              for each in decoded("-af aresample=8000:async=1:first_pts=0 -ac 1 -f s16le", 320)]
    flashes, beeps = onsets([sum(each) > 64 * 150 for each in pictures]), onsets([each > 12000 for each in levels])
    halves = pictures[::25]
    return {"length s": len(pictures) / 50,
            "moving s": sum(sum(abs(a - b) for a, b in zip(*pair)) > 200 for pair in zip(halves, halves[1:])) / 2,
            "sound s": sum(each > 800 for each in levels) / 50,
            "sound behind ms": [min((beep - flash for beep in beeps), key=abs) for flash in flashes if beeps]}
