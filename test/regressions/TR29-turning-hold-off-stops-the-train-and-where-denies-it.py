"""Commits have shipped around a held one, and `source.hold` is turned off. Later commits now wait, but `where` says that they ship without it,
and speaks of a revert that does not exist. They must ship, or `where` must say that they wait."""
from harness.rig import CONTROL, main, show, write
from harness.trains import all_serve, begin, freeze, hold, land, live, refused, service, tell, thaw, where


def scenario():
    begin(hold=True)
    freeze()
    risky = land('risky', risky=1)
    hold(risky)
    thaw()
    if not CONTROL:
        live(land('other', other=1))
    write('service.yaml', service())
    if refused('apply', 'service.yaml'):
        return False
    fix = land('fix', fix=1)
    arrived = all_serve('fix', 20)
    tell(risky, fix)
    show('status', 'web', lines=30)
    return not arrived and ('ship without it' in where(risky)['explanation'] or 'reverts it' in where(fix)['explanation'])


main(scenario)
