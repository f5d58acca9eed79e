"""$PORT and $DATA are replaced in a shell line before the shell reads it: after `DATA=$DATA/v2`, "$DATA" is still the old folder. CASE=quotes: also inside single quotes. CASE=image: also in an image's own command.
Right: a shell line means what it means to sh."""
import os

from harness.builds import WEB, service, serving, ship, try_apply
from harness.images import image, shell_layer
from harness.rig import CASE, CONTROL, PYTHON, apply, fw, main, must_fw, need, show, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    if CASE == 'image':
        name = 'OTHER' if CONTROL else 'DATA'
        image('layout', [shell_layer()], {'Cmd': ['/bin/sh', '-c', f'{name}=/own/folder; echo "uses ${name}."; exec /bin/sleep 600']})
        apply(service(run={'runtime': 'container', 'data': 'db', 'replace': 'stop-first', 'drain': '1s'}))
        must_fw('ship', '--image', os.path.abspath('layout'), '-s', 'web')
        need(until(lambda: 'uses ' in fw('logs', 'program', 'web')[1], 10), 'the program printed nothing')
        return 'uses /own/folder.' not in show('logs', 'program', 'web')[1]
    if CASE == 'quotes':  # The usual way to fill in nginx's template is `envsubst '$PORT'`, which fails in the same way.
        line = f"""exec {PYTHON} app.py "$(sed 's/$PORT/a-port/' template)\""""
        right = lambda answer: answer == 'listen a-port'
    else:
        line = f'DATA="$DATA/v2"; mkdir -p "$DATA"; exec {PYTHON} app.py "$DATA"'
        right = lambda answer: answer.endswith('/db/v2')
    write('out/start.sh', line)
    write('out/template', 'listen $PORT')
    if not try_apply(service(run={**WEB, 'command': 'sh start.sh' if CONTROL else line, 'data': 'db', 'replace': 'stop-first'})):
        return False
    ship('1', handle='if self.path == "/argument": return self.say(200, sys.argv[1])')
    print(line, '\ngave the program', answers := serving(hosts, '/argument'))
    return not all(map(right, answers))


main(scenario)
