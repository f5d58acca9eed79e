"""After a rollback, a sound commit leaves the build unchanged, so its build is barred. `where` says only that it is "on top of" a commit "which has failed too", and `--wait` runs out.
It should say that its build is barred or rejected. CONTROL's commit changes the build."""
import re

from harness.rig import CONTROL, await_live, main, merge, must_fw, show, start_fleet, web, write
from harness.stores import source_service


def scenario():
    start_fleet()
    await_live(source_service())
    web('src/app', '2')
    await_live(merge('two'))
    must_fw('rollback', 'web', '--reason', 'a false alarm')
    write('src/app/notes' if CONTROL else 'src/README', 'words')
    commit = merge('words only')
    must_fw('thaw', 'web')
    code = show('where', commit, '--wait', '25s')[0]
    text = show('where', commit)[1]
    return code != 0 and not re.search(r'\bbar|unbar|rejected', text)


main(scenario)
