"""After `run.listen` has moved from :8080 to :9090, three crashes make a host close :9090 and open :8080 again. Its clients are refused for a minute or more.
Right: the host goes on serving at :9090."""
import time

from harness.orders import SHOW_PID, change, crash, served, service, ship
from harness.rig import CONTROL, apply, get, main, need, start_fleet, until


def scenario():
    host = start_fleet()[0]
    file = lambda port, more='': service(more).replace(':8080', f':{port}')
    apply(file(9090 if CONTROL else 8080, ', env: {A: b}')), ship(1, handle=SHOW_PID)
    change(file(9090))
    need(until(lambda: served([host]) == [None], 45), 'the former port did not close')
    crash(host, port=9090)
    time.sleep(5)
    back = until(lambda: served([host], port=9090)[0], 25)
    print(':9090 gives', get(host, port=9090)[:2], 'and :8080 gives', get(host)[:2])
    return not back


main(scenario)
