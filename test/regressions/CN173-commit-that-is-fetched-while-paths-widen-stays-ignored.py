"""A commit adds a file to the build, and its pipeline applies the file with wider `paths` while a builder is fetching it. The builder reports it
as ignored, by the former paths, and it never ships, while `where --wait` exits with 0. In the control the fetch ends before the `apply`."""
import os, socket, subprocess, threading, time

from harness.builds import COPY, service, serving, stage
from harness.rig import CONTROL, apply, await_live, main, merge, need, repository, show, start_fleet, until, web, write

fetching, go_on = threading.Event(), threading.Event()


def slow_git():
    """Passes git's protocol on, but holds a request for objects back until go_on is set."""
    def copy(source, to):
        try:
            while data := source.recv(65536):
                if b'want ' in data and not go_on.is_set():
                    fetching.set()
                    go_on.wait(10)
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
    source = {'repository': 'git://127.0.0.1:9419/origin.git', 'output': 'out', 'paths': ['app.py', 'version'],
              'build': COPY + '; for f in lib*/version; do if [ -f $f ]; then cp $f out/; fi; done'}
    web('src', '1')
    first = merge('Begin')
    apply(service(source=source))
    await_live(first)
    for attempt in range(2, 8):  # The builder lists the services every second, and the fetch must end before it next does.
        go_on.clear(), fetching.clear()
        write(f'src/lib{attempt}/version', str(attempt))
        commit = merge('Take the version from a new folder')
        need(fetching.wait(20), 'no builder fetched it')
        if CONTROL:
            go_on.set()
            need(until(lambda: stage(commit), 20), 'it was not seen')  # noqa: B023
        time.sleep(attempt / 7)
        source['paths'].append(f'lib{attempt}')
        apply(service(source=source))
        go_on.set()
        need(show('where', commit, '--wait', '60s')[0] == 0, 'the commit was not judged')
        arrived = until(lambda: serving(hosts) == [str(attempt)] * 3, 20)  # noqa: B023
        print('hosts serve', serving(hosts))
        if not arrived and stage(commit) == 'ignored':
            return True
    return False


main(scenario)
