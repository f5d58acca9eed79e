"""After going back with `ship --build`, `hold` of the bad commit is refused because it "is live". The next commit brings it back.
No host runs it, so it can be held, as it can after a `rollback`."""
from harness.rig import CONTROL, main, need, show, until
from harness.trains import begin, built, freeze, land, live, order, served, tell


def scenario():
    good = built(begin(hold=True))
    bad = live(land('bad', bad=1))
    if CONTROL:
        order('rollback', 'web', '--reason', 'bad')
    else:
        freeze()
        order('ship', '-s', 'web', '--despite-freeze', '--build', good)
    need(until(lambda: 'bad' not in served(), 20), 'the hosts did not go back')
    code, said = show('hold', bad, '--reason', 'bad')
    tell(bad)
    return code != 0 and 'is live' in ' '.join(said.split())


main(scenario)
