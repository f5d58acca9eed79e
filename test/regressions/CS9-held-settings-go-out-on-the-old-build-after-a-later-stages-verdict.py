"""Settings that only the next build can use are applied with --hold, and reach the first stage with that build. Somebody then sets a flag. The build fails in the second stage, and leaves both.
The flag goes out again by itself, and takes the held settings with it, onto the build that cannot use them. Right: they wait for the next build, as they do without the flag.
In CASE=operator the second stage's earlier build is rolled back instead. CONTROL=1 sets no flag.
"""
from harness.operations import TWO_STAGES, ever, expect, fleet, history, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until

FAILS_LATER = 'if not os.environ["FLEETWAVE_HOST"].startswith("us-east"): sys.exit(1)'


def scenario():
    fleet(), apply(service(more=TWO_STAGES)), ship('b1'), must_fw('approve', 'web'), expect('b1')
    if CASE == 'operator':
        ship('b2'), must_fw('approve', 'web', '--rollout', history()[0]['id']), expect('b2')
    apply(service('B: for-b3', TWO_STAGES), '--hold')
    ship('b3', before=FAILS_LATER)
    if not CONTROL:
        must_fw('set', 'web', 'A=1', '-m', 'a flag')
    tell('before')
    if CASE == 'operator':
        need(show('rollback', 'web', '--stage', 'rest', '-m', 'b2 is bad')[0] == 0, 'the rollback was refused')
    else:
        must_fw('approve', 'web', '--rollout', history()[0]['id'])
    need(until(lambda: all(text.startswith('b1') for text in served()), 90), 'the hosts did not go back')
    out = ever('B=for-b3', 30)
    tell('afterwards'), show('history', 'web')
    return out


main(scenario)
