"""An agent is restarted with another --data while a stop-first program with data takes over ten minutes to save. A second copy then starts on the same folder, and confirmed writes are lost.
Right: no copy starts until the first has exited, and the next one finds every write. It takes 11 minutes."""
import os, signal, subprocess, time

from harness.network import PORT, play, say
from harness.rig import BINARY, CONTROL, get, need, until, web, web_service, write

SAVE_SECONDS = 20 if CONTROL else 625


def scenario(f):
    os.mkdir('db')
    web('build', handle='''
        if self.path.startswith("/put/"): rows.append(self.path[5:])
        if self.path != "/up": return self.say(200, ",".join(rows))''', before=f'''
        path = "{f.dir}/db/rows"
        rows = open(path).read().split() if os.path.exists(path) else []
        def save(*_):
            time.sleep({SAVE_SECONDS} if "early" in rows and not os.path.exists(path) else 0)
            with open(path, "w") as out: out.write(" ".join(rows))
            os._exit(0)
        signal.signal(signal.SIGTERM, save)''')
    write('service.yaml', web_service('rollout: {waves: [100], bake: 1s}', f', user: root, replace: stop-first, data: {f.dir}/db'))
    f.do('apply', 'service.yaml', lines=1), f.do('ship', 'build', '-s', 'web', lines=1)
    ask = lambda path: get(f.ip['h1'], path)[:2]
    need(ask('/put/early') == (200, 'early'), 'the write was not confirmed')
    f.kill('h1', how=signal.SIGTERM)
    agent = ['nsenter', '--net=/run/netns/h1', BINARY, *f.args['h1'], '--listen', f'{f.ip["h1"]}:{PORT}', '--identity', 'keys/h1', '--data', 'data/larger']
    subprocess.Popen(['sh', '-c', 'while :; do "$@"; sleep 1; done', 'as-systemd', *agent], stdout=open('logs/h1', 'a'), stderr=subprocess.STDOUT, env=f.environment('h1'))
    say('the agent has started with another --data')
    time.sleep(3)
    need(until(lambda: time.sleep(1) or ask('/up')[0] == 200, SAVE_SECONDS + 60), 'no program serves again')
    say('a program serves again. The first one has saved:', os.path.exists('db/rows'), ' It has:', ask('/put/late'))
    say('the first program has saved:', until(lambda: os.path.exists('db/rows') and open('db/rows').read(), 60))
    time.sleep(2)
    write('build/version', '2')
    f.do('ship', 'build', '-s', 'web', lines=1)
    say('after the next rollout the program has:', rows := ask('/rows'))
    need(rows[0] == 200, 'no answer')
    return rows[1] != 'early,late'


play(scenario, controllers=1, relays=1, hosts=1)
