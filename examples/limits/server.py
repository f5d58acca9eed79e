import getpass
import os
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

GREETING = "Hello"
CACHE_MIB = 8

cache = b"x" * (CACHE_MIB << 20)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_GET(self):
        body = f"{GREETING} from {getpass.getuser()}, user {os.getuid()}\n".encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *args):
        pass


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
