"""A commit is built and held. After a harmless change to `source.build`, `ship --build` takes its build to every host.
Right: that is refused, as in the control, which changes nothing."""
from harness.rig import CONTROL, apply, main, show
from harness.trains import all_serve, begin, built, freeze, hold, land, service, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    harmful = land('harmful', harm=1)
    build = built(harmful)
    hold(harmful), thaw()
    if not CONTROL:
        apply(service(hold=True, build='sh -ex build.sh'))
    show('ship', '-s', 'web', '--build', build)
    tell(harmful)
    return bool(all_serve('harm', 3))


main(scenario)
