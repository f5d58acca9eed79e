"""Ships a program that handles its connections itself, to see what a front passes on."""
import socket
import textwrap

from harness.rig import PYTHON, apply, must_fw, start_fleet, write

QUICK = 'rollout: {waves: [100], bake: 1s}\n'


def raw_program(folder: str, serve: str) -> None:
    """Writes a program that runs `serve` for each connection, which it has as c."""
    write(f'{folder}/app.py', 'import os, socket, struct, sys, threading, time\nseen = []\ndef serve(c):\n' + textwrap.indent(textwrap.dedent(serve), '    ') +
          '\ns = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))\nwhile True: threading.Thread(target=serve, args=(s.accept()[0],), daemon=True).start()\n')


def ship_raw(serve: str, front: str) -> str:
    host = start_fleet()[0]
    raw_program('v1', serve)
    apply(f'name: web\nrun: {{command: {PYTHON} app.py, listen: ":8080", front: {front}}}\n' + QUICK)
    must_fw('ship', 'v1', '-s', 'web')
    return host


def exchange(host: str, request: bytes, half_close: bool = False) -> tuple[bytes, bool]:
    """Returns what came back, and whether the connection then ended in order."""
    got = b''
    with socket.create_connection((host, 8080), 10) as c:
        c.sendall(request)
        if half_close:
            c.shutdown(socket.SHUT_WR)
        try:
            while more := c.recv(65536):
                got += more
        except ConnectionResetError:
            return got, False
    return got, True
