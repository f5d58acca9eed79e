"""What the scripts of this folder share, beyond ../rig.py."""
import os, signal, socket, struct, sys  # noqa: F401

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *

QUICK = 'rollout: {waves: [100], bake: 1s}\n'


def raw_program(folder, serve):
    """Writes a program that runs `serve` for each connection, which it has as c."""
    write(f'{folder}/app.py', 'import os, socket, struct, sys, threading, time\nseen = []\ndef serve(c):\n' + textwrap.indent(textwrap.dedent(serve), '    ') +
          '\ns = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))\nwhile True: threading.Thread(target=serve, args=(s.accept()[0],), daemon=True).start()\n')


def ship_raw(serve, front):
    host = start_fleet()[0]
    raw_program('v1', serve)
    apply(f'name: web\nrun: {{command: {PYTHON} app.py, listen: ":8080", front: {front}}}\n' + QUICK)
    must_fw('ship', 'v1', '-s', 'web')
    return host


def exchange(host, request, half_close=False):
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
