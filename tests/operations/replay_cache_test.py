"""A recorder behind nginx, with the package's config, and one that is asked for more than its link carries."""

import gzip
import json
import ssl
import unittest
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from control_rig import in_seconds
from off_the_record_test import WithOneCourse
from rig import PATIENCE_S, SOURCE, free_port, until

NAME = "localhost"


class WithTls(WithOneCourse):
    def setUp(self):
        super().setUp()
        self.chain, self.key = self.folder / "chain.pem", self.folder / "key.pem"
        self.run_to_end("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", f"/CN={NAME}", "-addext", f"subjectAltName=DNS:{NAME},IP:127.0.0.1", "-days", 30,
                        "-keyout", self.key, "-out", self.chain)
        self.tls, self.cache_port = self.folder / "tls.toml", free_port()
        self.tls.write_text(f'{self.hosts_config.read_text()}[recorder]\ncertificate = "{self.chain}"\n'
                            f'private_key = "{self.key}"\n')
        self.trust = ssl.create_default_context(cafile=self.chain)

    def serve_cache(self, workers=1):
        site = (SOURCE / "packaging/replay-cache.conf").read_text()
        for theirs, ours in {"/var/cache/nginx/holdfast": self.folder / "cache", "replay1.example.edu": NAME,
                             "tape1.example.edu:8443": f"127.0.0.1:{self.ports[1][1]}",
                             "listen 443": f"listen 127.0.0.1:{self.cache_port}",
                             "/etc/holdfast/fullchain.pem": self.chain, "/etc/holdfast/privkey.pem": self.key,
                             "/etc/ssl/certs/ca-certificates.crt": self.chain}.items():
            self.assertIn(theirs, site)
            site = site.replace(theirs, str(ours))
        scratch = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.folder / "nginx.conf").write_text(f"""user root; daemon off; pid nginx.pid; worker_processes {workers};
            worker_rlimit_nofile 19000; events {{ worker_connections 18000; }}
            http {{ ssl_protocols TLSv1.2 TLSv1.3; {scratch}\n{site} }}""")
        cache = self.start("/usr/sbin/nginx", "-e", "stderr", "-p", self.folder, "-c", "nginx.conf")
        self.addCleanup(cache.wait)
        self.addCleanup(cache.terminate)
        until("the cache", lambda: self.get(self.cache_port, "/recordings")[0] != 0)
        return cache

    def get(self, port, path, **headers):
        request = urllib.request.Request(f"https://{NAME}:{port}{path}",
                                         headers={name.replace("_", "-"): value for name, value in headers.items()})
        try:
            answer = urllib.request.urlopen(request, timeout=PATIENCE_S, context=self.trust)
        except urllib.error.HTTPError as error:
            answer = error
        except urllib.error.URLError:
            return 0, b"", {}
        with answer:
            return answer.status, answer.read(), answer.headers

    def link_for(self, student):
        return self.holdfast("ticket", "--bare", "--stream", "law", "--for", student).strip()

    def found(self, port, link):
        status, body, _ = self.get(port, f"/recordings?ticket={link}")
        return next(iter(json.loads(body)["recordings"] if status == 200 else []), {"seconds": 0})

    def record_input(self, source):
        return self.holdfast("lecture", "add", "--stream", "law", "--from", in_seconds(0), "--until", in_seconds(3600),
                             "--record", "--input", source).split()[0]


class OnACampus(WithTls):
    def record_some(self, seconds, *arguments):
        self.serve_recorder(1, "--config", self.tls, *arguments)
        lecture = self.record_input("lavfi:testsrc=s=320x180")
        link = self.link_for("ada")
        until("a copy", lambda: self.found(self.ports[1][1], link)["seconds"] >= seconds)
        self.holdfast("lecture", "end", lecture)
        self.until_whole(1, lecture)
        return lecture

    def test_a_cache_serves_the_class_and_nobody_else_and_nothing_that_is_cut_or_hidden(self):
        lecture = self.record_some(9)
        self.serve_cache()
        links = {name: self.link_for(name) for name in ("ada", "bob", "eve")}
        urls = {name: self.found(self.cache_port, link)["url"] for name, link in links.items()}
        first = self.get(self.cache_port, urls["ada"] + "2.m4s")[1]
        self.assertEqual(first, self.get(self.ports[1][1], urls["ada"] + "2.m4s")[1])
        [file] = self.archive(1, lecture).glob(f"copy-{urls['ada'].split('/')[-2]}/2.m4s")
        [kept] = [each for each in (self.folder / "cache").rglob("*") if each.is_file()]
        # That shows where the next student's bytes come from.
        kept.write_bytes(kept.read_bytes()[:-4] + b"kept")
        status, body, headers = self.get(self.cache_port, urls["bob"] + "2.m4s")
        self.assertEqual((status, body, headers["Access-Control-Allow-Origin"]), (200, first[:-4] + b"kept", "*"))
        for port in (self.cache_port, self.ports[1][1]):
            self.assertEqual(self.get(port, urls["bob"] + "2.m4s", Range="bytes=10-19")[:2], (206, first[10:20]))
            packed = self.get(port, urls["bob"] + "index.m3u8", Accept_Encoding="gzip")[1]
            self.assertEqual(gzip.decompress(packed), file.with_name("index.m3u8").read_bytes())

        def status_for(url):
            status, _, headers = self.get(self.cache_port, url + "2.m4s")
            self.assertEqual(headers["Access-Control-Allow-Origin"], "*")
            return status
        self.assertEqual(status_for(urls["ada"].replace(urls["ada"].split("/")[3], links["ada"])), 403)
        self.holdfast("revoke", "--link", links["eve"])
        until("the revocation", lambda: status_for(urls["eve"]) == 403)
        self.holdfast("recording", "hide", lecture)
        self.assertEqual(status_for(urls["bob"]), 404)
        self.holdfast("recording", "show", lecture)
        self.assertEqual(status_for(urls["bob"]), 200)
        self.holdfast("recording", "cut", lecture, 6.5, 8)
        self.assertEqual(status_for(urls["bob"]), 404)
        until("the mended copy", lambda: " ready " in self.holdfast("recording", "list"))
        status, body, _ = self.get(self.cache_port, self.found(self.cache_port, links["bob"])["url"] + "2.m4s")
        self.assertTrue(status == 200 and body[:-4] != first[:-4])
        self.kill(self.recorders[1])
        self.assertNotEqual(status_for(urls["bob"]), 200)

    def test_more_than_its_link_carries_shows_in_the_status(self):
        self.record_some(3, "--egress-mbps", 1)
        url = self.found(self.ports[1][1], self.link_for("ada"))["url"] + "0.m4s"
        with ThreadPoolExecutor(12) as students:
            def is_told():
                self.assertEqual({*students.map(lambda _: self.get(self.ports[1][1], url)[0], range(12))}, {200})
                return any("recorder.egress_mbps" in host["text"] for host in self.api("/status")["hosts"])
            until("the warning", is_told)
        self.assertIn("recorder.egress_mbps", self.holdfast("status", code=1))


if __name__ == "__main__":
    unittest.main()
