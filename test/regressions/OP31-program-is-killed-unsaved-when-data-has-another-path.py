"""A program with data saves at its stop signal. Its agent is stopped, and its supervisor killed. `drain` is then given --data by way of a symbolic link.
CASE=agent starts the agent with that path instead. Right: the program saves, or runs on. The control uses the agent's own path."""
import os, signal, time

from harness.operations import AGENTS, commands, flag, fleet, has_ended, start, stop
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, processes, show, write


def scenario():
    fleet()
    host = AGENTS[0]
    write('b1/worker.sh', 'trap \'sleep 3; touch "$DATA/saved-$$"; exit\' TERM\nwhile :; do sleep 0.2; done\n')
    apply(f'name: web\nhosts: {{region: us-east}}\nrun: {{command: /bin/sh worker.sh, replace: stop-first, data: {os.getcwd()}/db}}\nrollout: {{waves: [100], bake: 0s}}')
    must_fw('ship', 'b1', '-s', 'web'), stop(host), os.symlink('fleet/data', 'link')
    own, program = flag(host, '--data'), min(processes('worker.sh'))
    supervisors = processes(f'{own}/services/web')
    need(supervisors, 'there is no supervisor')
    for pid in supervisors:
        os.kill(pid, signal.SIGKILL)
    time.sleep(1), need(not has_ended(program), 'the program died with its supervisor')
    path = own if CONTROL else os.path.abspath(f'link/{host}')
    if CASE == 'agent':
        commands[host][commands[host].index('--data') + 1] = path
        start(host), time.sleep(12)
    else:
        show('drain', '--data', path)
    time.sleep(4), print('the program has ended:', has_ended(program), 'and its folder has', os.listdir('db'))
    return has_ended(program) and not os.path.exists(f'db/saved-{program}')


main(scenario)
