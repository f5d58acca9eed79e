"""`restore --backup "$NEWEST"` with an unset variable restores from the controller's own stale log, says "Restored", and loses what the backup has.
Right: the empty value is refused, as an empty file is."""
import os, signal, time

from harness.builds import service
from harness.rig import CONTROL, apply, fw, main, must, need, processes, run, show, start_fleet, until


def scenario():
    start_fleet()
    apply(service())
    controllers = {os.path.basename(args[3]): pid for pid, args in processes('controller').items()}
    survivor = controllers.pop('controller-ap-south')
    must('nft', 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out ip daddr 127.74.0.4 drop')
    os.kill(survivor, signal.SIGSTOP)
    need(until(lambda: fw('secret', 'set', 'web', 'signing-key', '--key', 'once', input='the only copy')[0] == 0, 60), 'the secret was not set')
    need(until(lambda: fw('backup', 'newest')[0] == 0, 60), 'no backup was made')
    for pid in controllers.values():
        os.kill(pid, signal.SIGKILL)
    run('ss', '--kill', 'dst', '127.74.0.4')
    time.sleep(1)
    os.kill(survivor, signal.SIGCONT)
    must('nft', 'delete table ip cut')
    restore = ['restore', 'controller-ap-south', '--backup', 'newest' if CONTROL else '', '--accept-data-loss', '--reason', 'two are gone']
    if until(lambda: (code := show(*restore)[0]) in (0, 1, 2) and [code] or time.sleep(2), 60) != [0]:
        need(not CONTROL, 'nothing was restored')
        return False
    need(until(lambda: fw('secret', 'list')[0] == 0, 60), 'no controller leads')
    return 'signing-key' not in show('secret', 'list')[1]


main(scenario)
