"""A program that reads one data service, loads it again on SIGHUP, and answers every request with its version."""
import os
import signal
import socket
import sys

LINK = os.environ[sys.argv[1]]
version = os.readlink(LINK)


def reload(*_: object) -> None:
    global version
    version = os.readlink(LINK)


signal.signal(signal.SIGHUP, reload)
server = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
while True:
    with server.accept()[0] as client:
        if client.recv(4096):
            client.sendall(f"HTTP/1.0 200 OK\r\n\r\n{version}".encode())
