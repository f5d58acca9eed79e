"""An operator has shipped an earlier commit again, and `source.output` is then changed. `apply` confirms that, and `config` prints it without its note,
but hosts keep the former folder until somebody merges a commit. With CASE=hotfix hosts run a hotfix that has been ended.
Right: the commit that hosts run is built again and ships, as in the control, in which that is the newest one. Or else `config` gives its note."""
import subprocess

from harness.rig import BINARY, CASE, CONTROL, apply, main, show, write
from harness.tracks import branch, file, start
from harness.trains import BUILD, all_serve, land, live, order


def scenario() -> bool:
    start()
    write('src/build.sh', BUILD + 'cp -rL app other; echo 1 >other/f/other\n')
    earlier = live(land('build two folders', first=1))
    if CASE == 'hotfix' and not CONTROL:
        branch('urgent', fix=1), order('hotfix', 'web', 'urgent'), order('hotfix', 'web', 'urgent', '--end')
    elif not CONTROL:
        live(land('a later change', second=1)), order('ship', 'web', '--commit', earlier)
    print(apply(file(output='other')))
    arrived = all_serve('other', 40)
    note = subprocess.run([BINARY, 'config', 'web'], capture_output=True, text=True).stderr.strip()
    print(f'the note of config is {note!r}'), show('status', 'web')
    return not arrived and not note


main(scenario)
