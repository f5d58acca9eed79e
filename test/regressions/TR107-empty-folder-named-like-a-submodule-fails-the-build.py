"""A build makes the empty folder out/var/data, and never opens the submodule `data`. Its sound commit fails.
Right: it ships, as in the control, whose submodule is called `samples`."""
import os

from harness.rig import CONTROL, git, main
from harness.trains import begin, land, reaches, stage, tell


def scenario():
    begin(build='cp -r app out; mkdir -p out/var/data', submodules='omit')
    name = 'samples' if CONTROL else 'data'
    os.mkdir('src/' + name)
    git('update-index', '--add', '--cacheinfo', f'160000,{"1" * 40},{name}')
    added = reaches(land('add samples for tests', samples=1), 'live', 'failed', 'held')
    tell(added)
    return stage(added) != 'live'


main(scenario)
