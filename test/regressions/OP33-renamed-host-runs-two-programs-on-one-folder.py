"""A host is retired, and enrolled under a new name with a new --data. Its former program runs on, and a second starts on the same `run.data`, despite stop-first.
Right: the former is stopped first. The control keeps the name."""
import os, shutil, time

from harness.operations import AGENTS, commands, findings, fleet, start, stop, token
from harness.rig import CONTROL, apply, main, must_fw, show, write


def scenario():
    fleet()
    host = AGENTS[0]
    name = host if CONTROL else 'renamed'
    write('b1/worker.sh', 'while :; do echo $$ >>"$DATA/writers"; sleep 0.2; done\n')
    apply(f'name: web\nhosts: {{region: us-east}}\nrun: {{command: /bin/sh worker.sh, replace: stop-first, data: {os.getcwd()}/db}}\nrollout: {{waves: [100], bake: 0s}}')
    must_fw('ship', 'b1', '-s', 'web'), stop(host), must_fw('hosts', 'retire', host, '--reason', 'renamed'), shutil.rmtree(f'fleet/identities/{host}')
    commands[host][commands[host].index('--name') + 1] = name
    commands[host][commands[host].index('--data') + 1] += '-new'
    must_fw(*commands[host], '--enrol-only', '--token', token('--role', 'host', '--name', name, '--any-host'))
    start(host), time.sleep(20), show('hosts'), print('doctor finds', findings())
    print('the last writes came from', writers := set(open('db/writers').read().split()[-10:]))
    return len(writers) > 1


main(scenario)
