"""A commit has shipped around a held one. After going back to an older build, `ship --commit` of it is refused as containing "a suspect or a culprit".
Nothing has failed, and its build lacks the held commit. It must ship, or be refused for a true reason."""
from harness.rig import CONTROL, main, show
from harness.trains import begin, built, freeze, hold, land, live, order, thaw


def scenario():
    old = built(begin(hold=True))
    freeze()
    if not CONTROL:
        hold(land('risky', risky=1))
    thaw()
    sound = live(land('sound', sound=1))
    freeze()
    order('ship', '-s', 'web', '--despite-freeze', '--build', old)
    code, said = show('ship', '-s', 'web', '--despite-freeze', '--commit', sound)
    return code != 0 and 'culprit' in said


main(scenario)
