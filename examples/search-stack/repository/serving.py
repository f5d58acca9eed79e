"""What the three servers share: they answer GET /search with JSON, and call each other through HAProxy."""

import json
import os
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import TCPServer
from typing import Any


class Server(ThreadingHTTPServer):
    request_queue_size = 128

    def server_bind(self) -> None:
        TCPServer.server_bind(self)  # HTTPServer would also ask DNS for its own name.


def listen(search: Callable[[], object], health: Callable[[], str] = lambda: "healthy", reload: Callable[[], str] = str) -> Server:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.answer(200, search() if self.path == "/search" else health())

        def do_POST(self) -> None:
            try:
                self.answer(200, reload())
            except ValueError as error:
                self.answer(422, str(error))

        def answer(self, status: int, value: object) -> None:
            body = json.dumps(value).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
            pass

    return Server(("127.0.0.1", int(os.environ["PORT"])), Handler)


def ask(pool: str) -> Any:
    with closing(HTTPConnection(os.environ["BALANCER"])) as connection:
        connection.request("GET", "/search", headers={"Host": pool})
        response = connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{pool} answered {response.status}")
        return json.load(response)
