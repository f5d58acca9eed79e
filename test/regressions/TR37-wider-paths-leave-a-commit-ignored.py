"""A fix is ignored since `source.paths` lacks its folder, and the next commit is held. After `paths` is corrected, `where --wait` still exits 0
with "it changes nothing under source.paths", and no host has it. It must ship."""
from harness.rig import CONTROL, apply, main, show
from harness.trains import all_serve, begin, freeze, hold, land, reaches, service, tell, thaw


def scenario():
    begin(paths=['app', '!app/f/fix'])
    fix = reaches(land('fix', fix=1), 'ignored')
    if not CONTROL:
        freeze()
        hold(land('risky', risky=1))
        thaw()
    apply(service(paths=['app']))
    arrived = all_serve('fix', 20)
    tell()
    return show('where', fix, '--wait', '10s')[0] == 0 and not arrived


main(scenario)
