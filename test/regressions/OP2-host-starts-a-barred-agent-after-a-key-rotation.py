"""A host is off while an upgrade of the agent is rolled back, and the keys are rotated and retired. On its return it starts the barred agent, although
every relay and controller is in reach. Right: it renews its certificate first, and starts the installed agent, as it does without the rotation."""
import contextlib, os, time

from harness.operations import AGENTS, fleet, monitor, pids, rotate_and_retire, start, stop, upgrade_agents
from harness.rig import BINARY, CONTROL, main, must_fw, need, until


def runs_rolled_out_agent(host):
    for pid in pids(host):
        with contextlib.suppress(OSError):
            if not os.path.samefile(f'/proc/{pid}/exe', BINARY):
                return os.readlink(f'/proc/{pid}/exe')


def scenario():
    fleet()
    host = AGENTS[0]
    upgrade_agents()
    need(runs_rolled_out_agent(host), 'the host does not run the new agent')
    stop(host)
    print(must_fw('rollback', 'fleetwave-agent', '--reason', 'bad'))
    if not CONTROL:
        rotate_and_retire()
    time.sleep(8)
    start(host)
    started = until(lambda: runs_rolled_out_agent(host), 20)
    print('the barred agent was started:', started)
    need(started or monitor(host)[0] == 200, 'no agent has started')
    return bool(started)


main(scenario)
