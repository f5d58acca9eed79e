"""After a force push, a builder with an empty disk cannot fetch the old head. Each new commit starts its 30 s of doubt again, so nothing ships.
The force push must count once it is accepted, however many commits follow."""
import os, shutil, subprocess, time

from harness.rig import CONTROL, fw, git, main, need, processes, until
from harness.trains import all_serve, begin, commit, head, land, live, push, tell


def scenario():
    first = begin()
    live(land('leaks a password', leak=1))
    (pid, args), = processes('builder').items()
    os.kill(pid, 9)
    need(until(lambda: not processes('builder'), 10), 'the builder did not end')
    time.sleep(1)
    shutil.rmtree(args[args.index('--data') + 1])
    git('reset', '-q', '--hard', first)
    commit('without the password', clean=1)
    forced = push(accept=False)
    git('gc', '-q', '--prune=now', at='origin.git')
    subprocess.Popen(args, stdout=open('builder.log', 'w'), stderr=subprocess.STDOUT)
    need(until(lambda: fw('accept', forced)[0] == 0, 60), 'the tip cannot be accepted')
    for i in range(7):
        if all_serve('clean', 15):
            return False
        if not CONTROL:
            commit(f'work {i}', work=i)
            push()
    tell(head())
    return True


main(scenario)
