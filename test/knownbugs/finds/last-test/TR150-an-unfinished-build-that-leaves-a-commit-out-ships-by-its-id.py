"""A commit is held, so the next is built without it. Its builder stops after the upload, and before its report. An operator ships that build by
its id, and hosts serve a tree that the branch never had. Right: it is refused, as in the control, where the builder has reported."""
import signal

from lib import *

globals().update(helpers('trains'))
CORE = helpers('core-fixes-3')


def send(number, nodes):
    for node in nodes:
        for pid in CORE['pids'](node):
            os.kill(pid, number)


def scenario():
    begin(hold=True), freeze()
    for args in processes('--metrics-listen').values():
        CORE['commands'].setdefault(os.path.basename(args[args.index('--identity') + 1]), args[1:])
    held = land('held', a=1)
    hold(held), thaw()
    send(signal.SIGSTOP, CORE['STORES'])  # This stands in for a large build.
    later = land('later', b=1)
    build = until(lambda: where(later).get('commit', {}).get('storing'), 60)
    need(build, 'no upload began')
    freeze()
    if CONTROL:
        send(signal.SIGCONT, CORE['STORES']), built(later)
    else:  # Without controllers the report waits.
        CORE['stop'](*CORE['CONTROLLERS']), send(signal.SIGCONT, CORE['STORES']), time.sleep(4)
        send(signal.SIGKILL, [node for node in CORE['commands'] if node.startswith('builder')])
        CORE['start'](*CORE['CONTROLLERS']), until(lambda: fw('history')[0] == 0, 60), time.sleep(4)
    code, text = show('ship', '--build', build, '-s', 'web', '--despite-freeze')
    need(code == 0 or 'leaves out a commit' in text, 'it failed for another reason')
    tell(held, later)
    return 'b' in served()


main(scenario)
