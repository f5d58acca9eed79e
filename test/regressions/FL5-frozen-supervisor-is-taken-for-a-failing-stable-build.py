"""A build crashes on two hosts. The third host's supervisor stands still for a few seconds, while its stable program answers every request.
The rollout ends as an incident, "so did the hosts that were not running it", and the build is not barred. An unchecked host has not failed."""
import contextlib, os, signal

from harness.operations import AGENTS as HOSTS
from harness.pauses import begin
from harness.rig import CONTROL, apply, get, main, must_fw, need, show, start_fleet, until, web, web_service, write


def supervisor_of(host):
    for pid in filter(str.isdigit, os.listdir('/proc')):
        with contextlib.suppress(OSError):
            command = open(f'/proc/{pid}/cmdline').read()
            if 'supervis' in command and host in command + os.readlink(f'/proc/{pid}/cwd'):
                return int(pid)
    need(False, 'no supervisor')


def scenario():
    hosts = start_fleet()
    apply(web_service('rollout: {waves: [33, 100], bake: 6s}', ', user: root, front: kernel'))
    web('v1')
    must_fw('ship', 'v1', '--service', 'web')
    started = os.path.abspath('started')
    write(started, '')
    web('v2', '2', before=f'print(os.environ["FLEETWAVE_HOST"], file=open({started!r}, "a"), flush=True); signal.alarm(4)')
    ship = begin('ship', 'v2', '--service', 'web')
    need(until(lambda: len(set(open(started))) == 2, 60), 'no second host tried the build')
    third, = set(HOSTS) - set(open(started).read().split())
    supervisor, answers = supervisor_of(third), []
    if not CONTROL:
        os.kill(supervisor, signal.SIGSTOP)
    until(lambda: answers.append(get(hosts[HOSTS.index(third)])[1]), 5)
    os.kill(supervisor, signal.SIGCONT)
    text = ship.communicate()[0]
    print(text, f'{third} answered {answers.count("1")} of {len(answers)} requests meanwhile.', sep='')
    need(set(answers) == {'1'}, 'the stable program did not answer')
    show('status')
    return 'incident' in text


main(scenario)
