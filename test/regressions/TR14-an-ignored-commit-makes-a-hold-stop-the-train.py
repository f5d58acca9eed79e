"""A held commit and a later, ignored one both edit NEWS, outside `source.paths`. Every commit after them is said to need the held one, and waits.
They need nothing of it, and must ship."""
from harness.rig import CONTROL, main, write
from harness.trains import all_serve, begin, freeze, hold, land, reaches, tell, thaw


def scenario():
    begin(hold=True, paths=['app', 'build.sh'])
    freeze()
    write('src/NEWS', 'risky\nfirst\n')
    risky = land('risky', risky=1)
    hold(risky)
    thaw()
    write('src/README' if CONTROL else 'src/NEWS', 'another team\nrisky\nfirst\n')
    reaches(land('another team'), 'ignored')
    fix = land('unrelated fix', fix=1)
    arrived = all_serve('fix', 25)
    tell(risky, fix)
    return not arrived


main(scenario)
