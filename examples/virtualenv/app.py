import sys

GREETING = "Hello"


def app(environ, start_response):
    place = "a virtualenv" if sys.prefix != sys.base_prefix else "the system's Python"
    body = f"{GREETING} from {place}\n".encode()
    start_response("200 OK", [("Content-Length", str(len(body)))])
    return [body]
