"""A held commit changes a file that no build uses yet, so its build equals its parent's. When the parent ships, the hold is silently over.
A later commit uses the file, and every host gets the held change. It must stay out."""
from harness.rig import CONTROL, apply, main, write
from harness.trains import BUILD, built, commit, freeze, head, hold, land, live, prepare, push, served, service, tell, thaw


def scenario():
    prepare()
    write('src/library', 'reviewed\n')
    commit('a library')
    push()
    apply(service(hold=True))
    live(head())
    freeze()
    other = land('other', other=1)
    write('src/library', 'risky\n')
    risky = land('a new version of the library', **({'note': 1} if CONTROL else {}))
    built(risky)
    hold(risky)
    thaw()
    live(other)
    write('src/build.sh', BUILD + 'cp library out/f\n')
    live(land('use the library'))
    tell(risky)
    return served().get('library') == 'risky'


main(scenario)
