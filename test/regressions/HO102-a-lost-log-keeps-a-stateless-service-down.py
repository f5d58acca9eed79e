"""An agent's --identity and --data are mounts. A web program stores nothing, but logs to its home. --data is emptied, and the host never
starts it again. CASE=scratch: the program has only had a scratch file there, which it deleted long before.
CASE=container: only --identity is a mount, and all else is made anew. Right: it starts, as in the control, which writes nothing."""
import os, shutil, time

from harness.hosts import HOST, QUICK, data_folder, empty, main, ship, shut_down_host, small_fleet, start
from harness.rig import CASE, CONTROL, apply, get, must, show, until, web, web_service, with_home


def scenario():
    with_home('scratch')
    for folder in ['h1/identity'] + ['h1/data'] * (CASE != 'container'):
        os.makedirs(folder, 0o700 if 'identity' in folder else 0o755)
        must('mount', '--bind', folder, folder)
    small_fleet()
    scratch = 'name = os.environ["HOME"] + "/upload.tmp"; open(name, "w").write("x"); time.sleep(2); os.remove(name)'
    web('build', before='' if CONTROL else scratch if CASE == 'scratch' else 'open(os.environ["HOME"] + "/app.log", "a").write("started")')
    apply(web_service(QUICK))
    ship('web', '1')
    time.sleep(3)
    shut_down_host()
    empty(data_folder())
    shutil.rmtree('h1/identity-homes', ignore_errors=True)
    start('h1')
    back = until(lambda: get(HOST, timeout=1)[0] == 200, 40)
    print('It serves again' if back else 'It is still down after 40 s')
    show('status')
    return not back


main(scenario)
