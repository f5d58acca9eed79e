"""After `run.user` has changed from root to nobody, three crashes make a host run the program as root again, and hand its data back to root.
Right: the program and its files stay nobody's."""
from harness.orders import SHOW_PID, await_served, change, crash, served, service, ship
from harness.rig import CONTROL, apply, main, need, start_fleet, until

WHO = 'if self.path == "/who": return self.say(200, f"user {os.getuid()}, data of {os.stat(os.environ[\'DATA\']).st_uid}")\n'


def scenario():
    host = start_fleet()[0]
    file = lambda user, more='': service(f', replace: stop-first, data: db, user: {user}{more}')
    apply(file('nobody' if CONTROL else 'root', ', env: {A: b}')), ship(1, handle=SHOW_PID + WHO)
    change(file('nobody'))
    await_served([host], 'user 65534, data of 65534', '/who')
    crash(host)
    now = until(lambda: served([host], '/who')[0], 30)
    need(now, 'the host serves nothing')
    print('after the crashes:', now)
    return now != 'user 65534, data of 65534'


main(scenario)
