"""Random orders of an operator, beside a program that saves only as it stops. CASE is the seed; one that begins with `old` starts from the last release."""

import os, random, subprocess, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.operations import (
    ADDRESSES, AGENTS, CONTROLLERS, RELAYS, STORES, add_controller, backup, commands, enrol, expect, findings, flag, fleet, healthy, history, lose,
    released_fleet, restore, rotate_and_retire, secret, service, settle, ship, start, stop, upgrade_agents, upgrade_in_turn,
)
from harness.rig import BINARY, CASE, NotStaged, RELEASED, apply, fw, get, main, must, must_fw, need, show, until

BEFORE = """
import fcntl, threading
file = os.environ["DATA"] + "/ledger"
lock = open(file + ".lock", "w")
try: fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB); twice = []
except OSError: twice = ["TWICE"]
kept = (open(file).read().split() if os.path.exists(file) else []) + twice
def save(*_):
    signal.signal(15, signal.SIG_IGN); time.sleep(2)
    with open(file + ".new", "w") as f: f.write(" ".join(kept))
    os.rename(file + ".new", file); os._exit(0)
signal.signal(15, save)
"""
HANDLE = """
if self.path.startswith("/put/"): kept.append(self.path[5:]); return self.say(200, "saved")
if self.path == "/all": return self.say(200, " ".join(kept))
"""


def scenario():
    rnd = random.Random(CASE)
    old = CASE.startswith('old')
    released_fleet() if old else fleet()
    package = {h: RELEASED if old else BINARY for h in AGENTS}
    for h in AGENTS:
        must_fw('hosts', 'label', h, '--set', 'tier=db')
    S = dict(n=0, good=[], pw='p0', k=0, fresh=False)
    secret('p0')
    apply(service(bake='1s', env='PW: {secret: PW}', more='hosts: {tier: db}', run_more=', data: db, replace: stop-first').replace('drain: 1s, ', ''))

    def fresh():
        S['k'] += 1
        return S['k']

    def do_ship():
        v = f'b{fresh()}'
        ship(v, before=BEFORE, handle=HANDLE)
        S['good'].append(v)
        S['fresh'] = True

    def do_rollback():
        if not S['fresh'] or len(S['good']) < 2:
            do_ship()
        must_fw('rollback', 'web', '--reason', 'x', '--rollout', history()[0]['id'])
        S['good'].pop()
        S['fresh'] = False

    def do_secret():
        S['pw'] = f'p{fresh()}'
        secret(S['pw'])
        S['fresh'] = False
        settle(4)
        backup()

    def do_flap():
        h = rnd.choice(AGENTS)
        must_fw('hosts', 'label', h, '--set', 'tier=none')
        time.sleep(rnd.random() * 3)
        must_fw('hosts', 'label', h, '--set', 'tier=db')

    def do_enrol():
        h = rnd.choice(AGENTS)
        if rnd.random() < 0.5:
            must_fw('hosts', 'revoke', h, '--reason', 'x')
        stop(h)
        if 'tier=db' not in commands[h]:
            commands[h] += ['--label', 'tier=db']
        enrol(h, '--any-host')
        start(h, binary=package[h])

    def do_empty():
        h = rnd.choice(AGENTS)
        lose(h)
        package[h] = BINARY
        start(h)

    def do_reboot():
        h = rnd.choice(AGENTS)
        stop(h)
        must(package[h], 'drain', '--data', flag(h, '--data'))
        start(h, binary=package[h])

    def do_rotate():
        rotate_and_retire()

    def do_backup():
        backup()

    def do_restore():
        restore()
        need(until(lambda: show('keep', '--thaw')[0] == 0 or time.sleep(3), 20), 'keep')

    def do_logrestore():
        lose(*CONTROLLERS[1:])
        time.sleep(5)
        must_fw('restore', CONTROLLERS[0], '--reason', 'x', '--accept-data-loss')
        start(*CONTROLLERS[1:])
        time.sleep(4)
        for c in CONTROLLERS[1:]:
            must_fw('controllers', 'promote', c)
        show('keep', '--thaw')

    def do_controller():
        k = fresh()
        o = CONTROLLERS[0]
        add_controller(f'c{k}', f'127.74.0.{100 + k}', o)
        time.sleep(2)
        must_fw('controllers', 'promote', f'c{k}', '--replacing', o)
        stop(o)
        CONTROLLERS.pop(0)
        CONTROLLERS.append(f'c{k}')

    def do_store():
        s = rnd.choice(STORES)
        lose(s)
        if rnd.random() < 0.5:
            enrol(s)
        start(s)
        time.sleep(2)
        healthy(s)

    def do_relay():
        s = rnd.choice(RELAYS)
        stop(s)
        enrol(s)
        start(s)
        healthy(s)

    def do_relays():
        stop(*RELAYS)
        start(*RELAYS)

    ops = [v for k, v in list(locals().items()) if k.startswith('do_')] + [do_restore, do_rollback]
    do_ship()
    backup()
    acked = [set(), set(), set()]

    def writer(i):
        for n in range(10**9):
            if get(ADDRESSES[i], f'/put/w{n}', timeout=20)[1] == 'saved':
                acked[i].add(f'w{n}')
            time.sleep(0.2)

    for i in range(3):
        threading.Thread(target=writer, args=(i,), daemon=True).start()
    if old:
        upgrade_in_turn()
        upgrade_agents()
    end = time.time() + 270
    while time.time() < end:
        op = rnd.choice(ops)
        print(time.strftime('%T'), op.__name__)
        try:
            op()
            expect(f'{S["good"][-1]} PW={S["pw"]}')
            need(until(lambda: fw('hosts')[1].count('healthy on') >= 3 and not findings() or time.sleep(1), 30), 'doctor')
        except (NotStaged, subprocess.TimeoutExpired) as e:
            print('FAILED', e, findings())
            show('hosts')
            show('status')
            show('controllers')
            return True
        for i in range(3):
            want = set(acked[i])
            st, text, _ = get(ADDRESSES[i], '/all', timeout=20)
            if st == 200 and (want - set(text.split()) or 'TWICE' in text):
                print('LOST', i, len(want - set(text.split())), 'TWICE' in text)
                return True


main(scenario)
