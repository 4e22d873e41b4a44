"""The sites of ../ledger/kit.py, with programs that are replaced under the running servers, as a package's are.

FORMER is the path of the `holdfast` of 0.6.0.
"""
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

sys.path.append(str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402

if "FORMER" in os.environ:  # the kit passes on no environment
    sys.argv.insert(2, os.environ["FORMER"])
NEW = Path(sys.argv[1]).resolve()
OLD = Path(sys.argv[2]).resolve() if len(sys.argv) > 2 else None


class Packaged:
    def __init__(self, folder, version, *arguments, **options):
        self.version = version
        super().__init__(folder, *arguments, **options)

    def make_network(self):
        super().make_network()
        self.program = self.folder / "bin/holdfast"
        self.program.parent.mkdir()
        (self.folder / "scenarios").symlink_to(NEW.parents[1] / "scenarios")
        (self.folder / "bin/libaom").symlink_to(NEW.parent / "libaom")
        self.install(self.version)

    def install(self, version):
        for name in ("holdfast", "holdfast-relay", "holdfast-encoder", "holdfast-lab", "holdfast-mediamtx"):
            if not (version.parent / name).exists():
                (self.folder / "bin" / name).unlink(missing_ok=True)
                continue
            shutil.copy(version.parent / name, self.folder / "bin/draft")
            os.replace(self.folder / "bin/draft", self.folder / "bin" / name)

    def file_of(self, host):
        self.edit('admin_listen = "127.0.0.1:', 'admin_listen = "0.0.0.0:')
        return super().file_of(host)

    def join(self, ticket, host="relay-1"):
        answer = self.ask(host, f"/join?ticket={ticket}")
        return answer.get("code", answer["status"])


class Campus(Packaged, kit.Campus):
    pass


class Hall(Packaged, kit.Hall):
    pass


class Prometheus:
    """With the settings of docs/monitoring.md and the packaged rules."""

    def __init__(self, site):
        ports = {"encoder": 7401, "relay": 7402, "control": 7404, "recorder": 7405}
        (site.folder / "admin.pem").write_text(site.output("admin-certificate"))
        job = {"job_name": "holdfast", "scrape_interval": "5s", "scheme": "https",
               "tls_config": {"ca_file": "admin.pem", "server_name": "holdfast-admin"},
               "authorization": {"credentials": site.config["fleet"]["admin_token"]},
               "static_configs": [{"targets": [f"{kit.dns(name)}:{port}" for role, port in ports.items()
                                               for name in site.roles.get(role, [])]}]}
        (site.folder / "prometheus.yml").write_text(json.dumps({
            "global": {"evaluation_interval": "2s"}, "rule_files": [str(NEW.parents[1] / "packaging/alerts.yml")],
            "scrape_configs": [job]}))
        subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series",
                          "--web.listen-address=127.0.0.1:9090"], cwd=site.folder, stderr=subprocess.DEVNULL)
        kit.until("every target", lambda: len(self.query("up == 1")) == len(job["static_configs"][0]["targets"]))

    def query(self, text):
        try:
            with urlopen("http://127.0.0.1:9090/api/v1/query?" + urlencode({"query": text})) as answer:
                return [each["metric"] for each in json.load(answer)["data"]["result"]]
        except OSError:
            return []

    def alerts(self):
        return sorted({(each["alertname"], each["alertstate"]) for each in self.query("ALERTS")})


def record(campus, stream, seconds, meanwhile=lambda lecture: None, **fields):
    """Gives an ended lecture, whose copy all its recorders serve."""
    lecture = campus.book(stream, **{"record": "yes", "input": "lavfi:testsrc=s=320x180"} | fields)
    campus.until_live(lecture)
    time.sleep(seconds)
    meanwhile(lecture)
    numbers = campus.api(f"/lectures/{lecture['id']}")["plan"]["recorders"]
    campus.output("lecture", "end", lecture["id"])
    kit.until("the copies", lambda: all(plays(campus, f"recorder-{n}", lecture["ticket"]) for n in numbers))
    return lecture


def plays(site, host, ticket):
    return any(b"ENDLIST" in site.fetch(host, each["url"] + "index.m3u8")[1] for each in site.recordings(host, ticket))
