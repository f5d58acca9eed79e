"""A commit fails its build after 15 s, and a later one is built without it. That one must wait for the first round of the trial.

The fault is that `status` says for over 5 s that it waits for stores, although all three have the build. CONTROL=1 has the build fail at once."""

import time

from harness.rig import CONTROL
from harness.stress import ask, build, fleet, live, main, merge, need, say, service, show, stage, tip, until


def scenario():
    fleet(3)
    service('web', 8080, dict(hold=True, build=f'if [ -f broken ]; then sleep {0 if CONTROL else 15}; exit 1; fi; ' + build()))
    need(live('web', tip('web')), 'the first build')
    merge('web', {'broken': 1})
    time.sleep(2)
    after, wrong = merge('web'), []

    def look():
        says = ask('Status/GetStatus', service='web')['services'][0].get('waitingFor', '')
        built = ask('GetCommit', commit=after, service='web').get('commit', {}).get('build')
        if 'stores of 2 regions' in says and built and len(ask('GetBuild', build=built).get('stores', [])) == 3:
            wrong.append(time.time())
            len(wrong) == 8 and (show('status'), show('where', after))
        return stage('web', after) == 'live'

    need(until(look, 120, 0.5), 'the later commit did not ship')
    seconds = wrong[-1] - wrong[0] if wrong else 0
    say(f'status blamed the stores for {seconds:.0f} s')
    return seconds > 5


main(scenario)
