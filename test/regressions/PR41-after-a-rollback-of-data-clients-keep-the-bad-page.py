"""A file server serves the pages of a data service. After `rollback` of that data, its files have their old times again, so a client that has the bad page is told "not modified".
Right: it gets the good page, as it does when the pages are part of a program's build. CONTROL=1 ships them in that way."""
import time

from harness.operations import ADDRESSES, fleet
from harness.reports import apply_unless_refused
from harness.rig import CONTROL, PYTHON, get, main, must_fw, need, until, write


def page(text):
    write(f'{text}/index.html', text)
    return text


def all_serve(text):
    need(until(lambda: [get(address)[1] for address in ADDRESSES] == [text] * 3, 30), f'hosts do not serve {text}')
    time.sleep(2)  # HTTP's times are in seconds.


def scenario():
    fleet()
    pages, folder, reads = ('web', '.', '') if CONTROL else ('site', '$DATA_SITE', ', reads: {site: {}}')
    apply_unless_refused('- {name: site, readers: web, rollout: {waves: [100], bake: 0s}}\n' * (not CONTROL) +
                         f'- name: web\n  rollout: {{waves: [100], bake: 0s}}\n  run: {{command: [{PYTHON}, -m, http.server, -b, 127.0.0.1, -d, "{folder}", "$PORT"], '
                         f'listen: ":8080", drain: 1s, health: {{http: /}}{reads}}}\n')
    must_fw('ship', pages, page('good'))
    if not CONTROL:
        must_fw('ship', 'web', page('unused'))
    all_serve('good')
    must_fw('ship', pages, page('bad')), all_serve('bad')
    cached = [get(address)[2]['Last-Modified'] for address in ADDRESSES]
    must_fw('rollback', pages, '-m', 'wrong prices'), all_serve('good')
    again = [get(address, headers={'If-Modified-Since': since})[:2] for address, since in zip(ADDRESSES, cached, strict=False)]
    print('the bad page is from', cached[0], 'and the good one from', get(ADDRESSES[0])[2]['Last-Modified'], '\nclients that have the bad page get', again)
    return any(status == 304 for status, _ in again)


main(scenario)
