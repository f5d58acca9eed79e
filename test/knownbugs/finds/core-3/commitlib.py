"""For the scripts that use the fleet of the product's test/check/trains, in which each node has a network namespace. They need cc and nft."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
import rig
from rig import BINARY, CASE, CONTROL, json, shutil, subprocess, time, traceback  # noqa: F401

CHECK = os.path.join(os.path.dirname(BINARY or '.'), '..', 'test', 'check', 'trains')
if not os.path.isdir(CHECK):
    print(f'run as root: {sys.argv[0]} CHECKOUT/bin/fleetwave')
    sys.exit(2)
sys.path.insert(0, CHECK)
import fleet
from fleet import background, need, now, sh, until  # noqa: F401


def told(f, *args):
    """Runs a command, prints its answer, and returns its exit code."""
    code, text = f.cli(*args)
    print(f'$ fleetwave {" ".join(args)}    [exit {code}]', *text.splitlines(), sep='\n    ')
    return code


def restore(f, backup):
    """Loses the data of all controllers, and restores a backup."""
    f.kill(*f.controllers)
    f.note('lost')
    sh('rm -rf data/c1 data/c2 data/c3'), f.start(*f.controllers), time.sleep(4)
    need(f.cli('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', backup)[0] == 0, 'no restore')
    f.leader(), time.sleep(6)


def play(scenario, **size):
    def in_child():
        os.mkdir('bin'), os.symlink(BINARY, 'bin/fleetwave'), sh(f"cc -O2 -pthread -o bin/prog '{CHECK}/prog.c'")
        return scenario(fleet.Fleet(os.path.abspath('bin/fleetwave'), **size))

    def reap():  # The first process of the namespace has to collect the orphans.
        if not (child := os.fork()):
            try:
                os._exit(10 + bool(in_child()))
            except BaseException:
                traceback.print_exc(), os._exit(2)
        while (ended := os.wait())[0] != child:
            pass
        rig.need(os.waitstatus_to_exitcode(ended[1]) >= 10, 'see above')
        return os.waitstatus_to_exitcode(ended[1]) == 11
    rig.main(reap)
