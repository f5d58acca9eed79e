"""Gives the processes of one group a slow way to the controllers, which can be cut."""
from lib import *
import socket

CI_GROUP = 4242
cut = threading.Event()


def copy(source, target, delay):
    try:
        while data := source.recv(65536):
            if cut.wait(delay):
                break
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def link(controller):
    """The way from CI to one controller, on which answers take 0.3 s."""
    server = socket.create_server((controller, 7401))
    while True:
        near, far = server.accept()[0], socket.create_connection((controller, 7400))
        for way in ((near, far, 0), (far, near, 0.3)):
            threading.Thread(target=copy, args=way, daemon=True).start()


def open_slow_link():
    for controller in ('127.74.0.2', '127.74.0.3', '127.74.0.4'):
        threading.Thread(target=link, args=(controller,), daemon=True).start()
    must('nft', '-f', '-', input='table ip ci { chain out { type nat hook output priority -100; '
         f'meta skgid {CI_GROUP} ip daddr 127.74.0.2-127.74.0.4 tcp dport 7400 dnat to :7401; }}; }}')
