"""Python's web server serves the files of a data service. After a rollback, which bars the bad data, the earlier files come back with their
earlier times. So a client that has the bad page is told "304 Not Modified", and keeps it.
Right: as with a program's own files, a rollback gives each file that it changes a new time."""
import time

from harness.rig import CONTROL, PYTHON, apply, get, main, must_fw, need, start_fleet, until, write

SHIPPED = 'web' if CONTROL else 'pages'


def scenario():
    hosts = start_fleet()
    data = '' if CONTROL else '- {name: pages, readers: web, rollout: {waves: [100], bake: 0s}}'
    apply(f'''
        {data}
        - name: web
          run:
            command: {PYTHON} -m http.server --bind 127.0.0.1 $PORT --directory {'.' if CONTROL else '$DATA_PAGES'}
            listen: ":8080"
            health: {{http: /}}
            {'' if CONTROL else 'reads: {pages: {}}'}
          rollout: {{waves: [100], bake: 0s}}
        ''')
    write('pages/index.html', 'the right price')
    must_fw('ship', SHIPPED, 'pages')
    if not CONTROL:
        write('program/README', 'Python itself is the program.')
        must_fw('ship', 'web', 'program')
    time.sleep(3)
    write('pages/index.html', 'a wrong price')
    must_fw('ship', SHIPPED, 'pages')
    cached = [get(host) for host in hosts]
    need(all(page == 'a wrong price' for _, page, _ in cached), 'the bad page is not served')
    time.sleep(3)
    must_fw('rollback', SHIPPED, '-m', 'a wrong price')
    need(until(lambda: all(get(host)[1] == 'the right price' for host in hosts), 40), 'the rollback did not arrive')
    answers = [get(host, headers={'If-Modified-Since': headers['Last-Modified']})[0] for host, (_, _, headers) in zip(hosts, cached, strict=False)]
    print('clients that have the bad page get', answers)
    return 304 in answers


main(scenario)
