"""A store under `run.user` keeps its keys in memory, and saves them to ~/.store/dump as it stops. Its host is upgraded from the last release or, with CASE=data, has
its --data emptied. The next `ship` runs two programs, and a confirmed write is lost. Right: it is stopped first, as in the control, where neither happens."""
import time

from harness.hosts import QUICK, add_users, data_folder, empty, main, put, released_host, ship, shut_down_host, small_fleet, start, stop, words
from harness.rig import CASE, CONTROL, apply, web, web_service, with_home


def scenario():
    with_home('data')
    add_users('app')
    small_fleet() if CASE or CONTROL else released_host()
    web('build', before='''
        file = os.environ["HOME"] + "/.store/dump"
        os.makedirs(os.path.dirname(file), exist_ok=True)
        if not os.path.exists(file): open(file, "w").write("begun")
        kept = open(file).read().split()
        def save(*_):
            with open(file, "w") as f: f.write(" ".join(kept))
            os._exit(0)
        signal.signal(15, save)
    ''', handle='''
        if self.path.startswith("/put/"): kept.append(self.path[5:]); return self.say(200, "saved")
        if self.path == "/all": return self.say(200, " ".join(kept))
        if self.path == "/file": return self.say(200, file)
    ''')
    apply(web_service(QUICK, ', user: app')), ship('web', '1'), put('one')
    shut_down_host() if CASE else stop('h1')
    if CASE and not CONTROL:
        empty(data_folder())
    time.sleep(1), start('h1'), put('two'), ship('web', '2'), time.sleep(5)
    shut_down_host(), start('h1')
    return words('after the next build and a reboot') != ['begun', 'one', 'two']


main(scenario)
