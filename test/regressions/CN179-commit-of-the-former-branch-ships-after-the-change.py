"""A service moves from `main` to a branch `release`, which has just been cut, while a builder is fetching a new commit of `main`. The git server is
slow. The builder reports that commit after the `apply`, and it ships. Right: "Changing `branch` ... drops the waiting commits". Hosts then keep it,
since `release` looks like a replica that is behind. In the control the commit is merged after the `apply`."""
import os, socket, subprocess, threading, time

from harness.builds import COPY, service, serving, try_apply
from harness.rig import CONTROL, apply, await_live, git, main, merge, need, repository, show, start_fleet, until, web

fetching, go_on, slow = threading.Event(), threading.Event(), threading.Event()


def slow_git():
    """Passes git's protocol on, but holds a request for objects back until go_on is set."""
    def copy(source, to):
        try:
            while data := source.recv(65536):
                if b'want ' in data and not go_on.is_set():
                    fetching.set()
                    go_on.wait(10)
                elif b'ls-refs' in data and slow.is_set():
                    time.sleep(2)
                to.sendall(data)
            to.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    server = socket.create_server(('127.0.0.1', 9419))
    while True:
        client, daemon = server.accept()[0], socket.create_connection(('127.0.0.1', 9418))
        for ends in ((client, daemon), (daemon, client)):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def scenario():
    hosts, _ = start_fleet(), repository()
    subprocess.Popen(['git', 'daemon', '--listen=127.0.0.1', '--export-all', '--base-path=' + os.getcwd()])
    time.sleep(1)
    go_on.set()
    threading.Thread(target=slow_git, daemon=True).start()
    source = {'repository': 'git://127.0.0.1:9419/origin.git', 'output': 'out', 'build': COPY}
    for attempt in range(5):  # The builder lists the services every second, and the fetch must end before it next does.
        slow.clear()
        web('src', f'released {attempt}')
        released = merge('Release')
        apply(service(source=source))
        await_live(released)
        git('push', '-q', 'origin', 'main:release')
        web('src', 'unreleased')
        if not CONTROL:
            go_on.clear(), fetching.clear()
            merge('Work in progress')
            need(fetching.wait(20), 'no builder fetched it')
        time.sleep(0.2 + attempt / 5)
        slow.set()
        need(try_apply(service(source=source | {'branch': 'release'})), 'the file was refused')
        go_on.set()
        if CONTROL:
            time.sleep(2)
            merge('Work in progress')
        if until(lambda: 'unreleased' in serving(hosts), 10):
            time.sleep(45)
            show('status', 'web', lines=30)
            print('45 s later hosts serve', serving(hosts))
            return True
    return False


main(scenario)
