"""The leader dies while a controller is being removed, and only that one has heard of its removal. The three others are up and connected, and never elect a leader.
Right: they elect one, since they are a majority both with and without it."""
import subprocess, time

from harness.network import background, machines, play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    f.add_controller('c4')
    f.do('controllers', 'promote', 'c4')
    leader, old, *far = f.roles()
    cuts = [subprocess.Popen(['nsenter', f'--net=/run/netns/{c}', 'nft', '-f', '-'], stdin=subprocess.PIPE, text=True) for c in far]
    with f.lag(far[0], 0.7), f.lag(far[1], 0.7):  # This only widens the moment.
        time.sleep(2)
        need(f.the_leader() == leader, 'the leader has changed')
        background(f.call, leader, 'ChangeController', {'key': 'k', 'action': 'ACTION_REMOVE', 'controller': {'name': old}}, 5)
        connection = f.connection(leader, 2)
        need(machines.until(lambda: old not in f.post(connection, 'Describe', {})[1]['voters'], 10, 0.005), 'the removal did not begin')
        time.sleep(3 if CONTROL else 0.05)
        for cut in cuts:  # What the leader has on its way to the far ones is lost with it.
            cut.stdin.write(f'table ip lost {{ chain input {{ type filter hook input priority 0; ip saddr {f.ip[leader]} drop; }}; }}\n'), cut.stdin.close()
        need([cut.wait() for cut in cuts] == [0, 0], 'nft failed')
        f.power_off(leader)
    elected = until(f.leader, 40)
    f.fw('controllers')
    f.fw('rollback', 'app', '--reason', 'bad')
    back = f.all_serve('v1', 10)
    say('leader:', elected, 'hosts:', f.served())
    return not back


play(scenario, spares=1, wired='c')
