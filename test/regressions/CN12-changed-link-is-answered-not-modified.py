"""If builds differ in where a link leads, its file keeps its old time. After a rollback a file server answers 304, and clients keep the bad page.
Right: a client with the bad page gets the good one."""
import os, shutil, time

from harness.builds import WEB, service, serving
from harness.rig import CONTROL, PYTHON, apply, get, main, must_fw, need, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    apply(service(run={**WEB, 'command': f'{PYTHON} -m http.server --bind 127.0.0.1 $PORT', 'health': {'http': '/'}}))

    def release(page):
        write(f'site/pages/{page}.html', page + '\n' * 100_000)
        if os.path.lexists('site/index.html'):
            os.remove('site/index.html')
        shutil.copy(f'site/pages/{page}.html', 'site/index.html') if CONTROL else os.symlink(f'pages/{page}.html', 'site/index.html')
        must_fw('ship', 'site', '-s', 'web')
        time.sleep(2)
    release('good')
    release('bad')
    copies = [get(host, '/index.html') for host in hosts]
    need(all(copy[1] == 'bad' for copy in copies), 'the bad page is not served')
    must_fw('rollback', 'web')
    need(until(lambda: serving(hosts, '/index.html') == ['good'] * 3, 60), 'the hosts did not go back')
    codes = [get(host, '/index.html', {'If-Modified-Since': copy[2]['Last-Modified']})[0] for host, copy in zip(hosts, copies)]  # noqa: B905
    print('clients that have the bad page are answered', codes)
    return 304 in codes


main(scenario)
