"""Serves a folder on loopback, and prints its URL. Usage: web_server.py FOLDER [CERTIFICATE KEY]

With `?cut=N` in a URL, the first answer breaks off after N bytes. With `?whole`, ranges are not served.
With `?stall=S` beside `cut`, the rest follows after S seconds.
With `?split`, the first 1000 bytes of each answer, or N with `?split=N`, come ahead of the rest.
A file NAME.refuse makes it answer the next request for NAME with the status that it holds.
TOKEN in a playlist is replaced by another number at each request.
With `?endless`, the answer has no length, and the connection stays open.
With `?live=S`, it has no length, is spread over S seconds, and ends in a reset, or with `close` in order.
With `chunks=whole` beside `live` it comes in chunks, and with `chunks=cut` the last chunk is missing.
"""
import http.server
import os
import socket
import ssl
import struct
import sys
import time
from pathlib import Path
from urllib.parse import parse_qs, urlsplit


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        url = urlsplit(self.path)
        options = parse_qs(url.query, keep_blank_values=True)
        if (refusal := Path(url.path[1:] + ".refuse")).exists():
            status = int(refusal.read_text())
            refusal.unlink()
            return self.send_error(status)
        if not Path(url.path[1:]).exists():
            return self.send_error(404)
        data = Path(url.path[1:]).read_bytes()
        if url.path.endswith(".m3u8"):
            data = data.replace(b"TOKEN", b"%d" % time.monotonic_ns())
        if "endless" in options:
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + data)
            self.rfile.read()
            return None
        if "live" in options:
            chunks = options.get("chunks")
            self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n" if chunks
                             else b"HTTP/1.0 200 OK\r\n\r\n")
            began = time.monotonic()
            seconds = float(options["live"][0])
            for start in range(0, len(data), 1880):
                time.sleep(max(0, began + seconds * start / len(data) - time.monotonic()))
                piece = data[start:start + 1880]
                self.wfile.write(b"%x\r\n%s\r\n" % (len(piece), piece) if chunks else piece)
            if chunks == ["whole"]:
                self.wfile.write(b"0\r\n\r\n")
            if "close" in options:
                return None
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            return self.connection.close()
        start = 0 if "whole" in options else int(self.headers.get("Range", "bytes=0-")[6:].split("-")[0])
        size = len(data)
        if "whole" not in options and (last := self.headers.get("Range", "").partition("-")[2]):
            data = data[:int(last) + 1]
        self.send_response(200 if "whole" in options else 206)
        if "whole" not in options:
            self.send_header("Content-Range", f"bytes {start}-{len(data) - 1}/{size}")
        self.send_header("Content-Length", str(len(data) - start))
        self.end_headers()
        if "split" in options:
            ahead = int(options["split"][0] or 1000)
            self.wfile.write(data[start:start + ahead])
            time.sleep(0.1)
            start += ahead
        self.wfile.write(data[:int(options["cut"][0])] if "cut" in options and start == 0 else data[start:])
        if "stall" in options and start == 0:
            time.sleep(float(options["stall"][0]))
            self.wfile.write(data[int(options["cut"][0]):])
        return None


os.chdir(sys.argv[1])
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
if sys.argv[2:]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(sys.argv[2], sys.argv[3])
    server.socket = context.wrap_socket(server.socket, server_side=True)
print(f"{'https://localhost' if sys.argv[2:] else 'http://127.0.0.1'}:{server.server_port}/", flush=True)
server.serve_forever()
