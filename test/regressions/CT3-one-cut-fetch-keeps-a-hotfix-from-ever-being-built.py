"""The connection to the git server breaks once, while a builder fetches a hotfix. Git has then stored the commit, but not all of its files.
The builder takes the commit for fetched, and never asks for it again. So the hotfix fails although the server is well, and so does every
repeat of the order. Right: it is fetched again, and ships. CASE=try does the same to a tryout. In the control nothing is cut."""
import os
import socket
import threading

from harness.builds import serving
from harness.outside import GitServer, commit, follow
from harness.rig import CASE, CONTROL, await_live, git, main, merge, need, repository, show, start_fleet, web

cuts_left = [0]


def pass_on(source, target):
    passed = 0
    try:
        while data := source.recv(16384):
            if (passed := passed + len(data)) > 300_000 and cuts_left[0]:
                cuts_left[0] -= 1
                break
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def link(server):
    while True:
        near, far = server.accept()[0], socket.create_connection(('127.0.0.1', 9300))
        for way in ((near, far), (far, near)):
            threading.Thread(target=pass_on, args=way, daemon=True).start()


def scenario():
    hosts = start_fleet()
    repository(), GitServer()
    threading.Thread(target=link, args=(socket.create_server(('127.0.0.1', 9301)),), daemon=True).start()
    web('src', '1')
    first = merge('Begin')
    follow('http://127.0.0.1:9301/origin.git')
    await_live(first)
    git('checkout', '-q', '-b', 'urgent')
    web('src', 'fixed')
    with open('src/table.bin', 'wb') as f:
        f.write(os.urandom(600_000))
    commit('The fix')
    git('push', '-q', 'origin', 'urgent')
    cuts_left[0] = 0 if CONTROL else 1
    order = ['try', 'web', 'urgent', '--for', '2s', '--count', '1'] if CASE == 'try' else ['hotfix', 'web', 'urgent', '-m', 'it leaks']
    for _ in range(4):
        if show(*order, lines=4)[0] == 0:
            return False
        need(not cuts_left[0], 'nothing was cut')
    print('hosts serve', serving(hosts))
    return True


main(scenario)
