"""A store's start script saves it on the stop signal, by a dump through the store's own port, which takes 20 s. The supervisor takes that
connection for a last client and resets it after 15 s, so nothing is saved. The control's dump takes 5 s.
Right: a program with data has its whole drain, and is waited for if none is stated."""
import time

from harness.hosts import HOST, QUICK, main, notes, read, ship, small_fleet
from harness.rig import CONTROL, PYTHON, apply, get, need, show, until, web, write


def scenario():
    small_fleet()
    web('build', before='''
        import json
        path = os.environ['DATA'] + '/orders'
        orders = json.load(open(path)) if os.path.exists(path) else []''', handle=f'''
        if self.path == '/dump': time.sleep({5 if CONTROL else 20})
        if self.path in ('/all', '/dump'): return self.say(200, json.dumps(orders))
        if self.path.startswith('/add/'): orders.append(self.path)''')
    write('build/run', f'''
        #!/bin/sh
        {PYTHON} app.py &
        trap 'curl -sS -o $DATA/new http://127.0.0.1:$PORT/dump 2>>{notes()}/dump && mv $DATA/new $DATA/orders; kill $!' TERM
        wait
        ''', 0o755)
    apply('name: web\nrun: {command: ./run, listen: ":8080", health: {http: /up}, data: db, replace: stop-first, stop_signal_to: main}\n' + QUICK)
    ship('web', '1')
    need(get(HOST, '/add/1')[0] == 200, 'no write was taken')
    began = time.time()
    ship('web', '2')
    need(until(lambda: get(HOST)[1] == '2', 30), 'the second build does not serve')
    print(f'The switch took {time.time() - began:.0f} s. The dump said: {read("notes/dump")!r}. Served:', served := get(HOST, '/all')[1])
    show('status')
    return served == '[]'


main(scenario)
