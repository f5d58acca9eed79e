"""A commit is held, so the next is built without it. Its builder stops after the upload, and before its report. An operator ships that build by
its id, and hosts serve a tree that the branch never had. Right: it is refused, as in the control, where the builder has reported."""
import os, signal, time

from harness import operations
from harness.rig import CONTROL, fw, main, need, processes, show, until
from harness.trains import begin, built, freeze, hold, land, served, tell, thaw, where


def send(number, nodes):
    for node in nodes:
        for pid in operations.pids(node):
            os.kill(pid, number)


def scenario():
    begin(hold=True), freeze()
    for args in processes('--metrics-listen').values():
        operations.commands.setdefault(os.path.basename(args[args.index('--identity') + 1]), args[1:])
    held = land('held', a=1)
    hold(held), thaw()
    send(signal.SIGSTOP, operations.STORES)  # This stands in for a large build.
    later = land('later', b=1)
    build = until(lambda: where(later).get('commit', {}).get('storing'), 60)
    need(build, 'no upload began')
    freeze()
    if CONTROL:
        send(signal.SIGCONT, operations.STORES), built(later)
    else:  # Without controllers the report waits.
        operations.stop(*operations.CONTROLLERS), send(signal.SIGCONT, operations.STORES), time.sleep(4)
        send(signal.SIGKILL, [node for node in operations.commands if node.startswith('builder')])
        operations.start(*operations.CONTROLLERS), until(lambda: fw('history')[0] == 0, 60), time.sleep(4)
    code, text = show('ship', '--build', build, '-s', 'web', '--despite-freeze')
    need(code == 0 or 'leaves out a commit' in text, 'it failed for another reason')
    tell(held, later)
    return 'b' in served()


main(scenario)
