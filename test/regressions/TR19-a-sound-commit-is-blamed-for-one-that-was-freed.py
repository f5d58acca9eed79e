"""A held commit is freed, returns in the build of a sound one, and crashes in the first wave. The sound commit is named as the culprit.
It must not be named."""
from harness.rig import CONTROL, apply, main, until
from harness.trains import begin, freeze, hold, land, live, order, service, stage, tell, thaw, where


def scenario():
    begin(hold=True, hosts=2)
    apply(service(hold=True, rollout={'waves': [50, 100], 'bake': '1s'}))
    freeze()
    bad = land('crashes', crash=0)
    hold(bad)
    thaw()
    live(land('other', other=1))
    freeze()
    sound = land('sound', sound=1)
    if not CONTROL:
        order('free', bad)
    thaw()
    until(lambda: stage(sound) in ('live', 'failed'), 60)
    tell(bad, sound)
    because = where(sound)['commit']['culprit_because']
    return because and bad[:7] not in because


main(scenario)
