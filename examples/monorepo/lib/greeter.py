"""What the services of this repository share."""
import os
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

GREETING = "Hello"


def serve(name: str) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(f"{GREETING} from {name}\n".encode())

    ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
