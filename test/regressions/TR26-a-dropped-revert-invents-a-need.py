"""One commit reverts a held commit and an unrelated one, and a force push drops it. The unrelated commit is then said to need the held one, and waits.
It needs nothing, and must ship."""
from harness.rig import CONTROL, git, main
from harness.trains import all_serve, begin, freeze, hold, land, live, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    risky = land('risky', risky=1)
    hold(risky)
    sound = land('sound', sound=1)
    other = land('other', other=1)
    undone = {'risky': risky} if CONTROL else {'risky': risky, 'sound': sound}
    land('Revert\n\n' + ''.join(f'This reverts commit {one}.\n' for one in undone.values()), slow=30, **dict.fromkeys(undone))
    thaw()
    live(other)
    git('reset', '-q', '--hard', other)
    live(land('later', later=1))
    arrived = all_serve('sound', 15)
    tell(sound)
    return not arrived


main(scenario)
