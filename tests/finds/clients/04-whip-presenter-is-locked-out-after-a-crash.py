#!/usr/bin/env python3
"""A WHIP presenter's program crashes, and calls again 8 s later.

CONTROL=1 lets it close its connection before it goes.
"""
import os
import signal
import subprocess
import time

from kit import CONTROL, Campus, Student, comes_true, main, say, until

PAGE = """<canvas width=320 height=180></canvas><script type=module>
const canvas = document.querySelector("canvas"), pen = canvas.getContext("2d");
setInterval(() => { pen.fillStyle = `hsl(${Date.now() / 20 & 255} 50 50)`; pen.fillRect(0, 0, 320, 180); }, 33);
const peer = window.peer = new RTCPeerConnection();
peer.addTransceiver(canvas.captureStream().getTracks()[0], {direction: "sendonly"}).setCodecPreferences(
  RTCRtpSender.getCapabilities("video").codecs.filter((each) => each.mimeType === "video/H264"));
const mixer = new AudioContext(), tone = new OscillatorNode(mixer), sound = new MediaStreamAudioDestinationNode(mixer);
tone.connect(sound);
tone.start();
peer.addTransceiver(sound.stream.getTracks()[0], {direction: "sendonly"});
await peer.setLocalDescription();
const answer = await fetch("http://127.0.0.1:8889/%s/whip", {method: "POST", body: peer.localDescription.sdp,
  headers: {"Content-Type": "application/sdp", Authorization: "Bearer %s"}});
console.log("answered with " + answer.status);
await peer.setRemoteDescription({type: "answer", sdp: await answer.text()});
if (%d) setTimeout(() => peer.close(), 8000);
</script>"""


def body(folder):
    # Chromium takes a host with loopback alone for offline.
    subprocess.run("ip link add own0 type veth peer name own1 && ip addr add 10.99.0.1/24 dev own0 && "
                   "ip link set own0 up && ip link set own1 up", shell=True, check=True)
    campus = Campus(folder, ingests=1, hosts='[ingest]\nwhip_listen = "127.0.0.1:8889"\n')
    lecture = campus.book("physics")
    lecture.until_encoders_run()
    student = Student(lecture.ticket, "physics")

    def present(name, closes=False):
        (folder / f"{name}.html").write_text(PAGE % (lecture.id, lecture.key, closes))
        return campus.start(
            name, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
            "--enable-logging=stderr", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns",
            "--autoplay-policy=no-user-gesture-required", f"--user-data-dir={folder / name}", folder / f"{name}.html")

    def is_told(state):
        return lambda: student.sources and student.sources[-1][1] == state
    first = present("first", closes=CONTROL)
    until("the first call", is_told("live"))
    if CONTROL:
        until("its end", is_told("disconnected"))
    os.killpg(first.pid, signal.SIGKILL)
    say("the presenter's program has gone")
    time.sleep(8)
    assert is_told("disconnected")(), student.sources
    second = present("second")
    until("the answer", lambda: "answered with" in second.log.read_text())
    status = second.log.read_text().partition("answered with ")[2][:3]
    say("it has called again, and got", status)
    is_live = comes_true(is_told("live"), 40)
    assert student.is_alive()
    return is_live, (f"expected the new call to go live; it got {status}, and the student is told "
                     f"{student.sources[-1][1]}{'' if is_live else ' 40 s later'}")


main(body)
