"""A repeated `approve --commit C` approves a later release, which adds a commit that was held when C was tested. That commit reaches the last stage unapproved.
Right: the repeat is refused, since the release that shipped C is not waiting."""
from harness.orders import STAGES, await_rollouts, await_served, served, service, source
from harness.rig import CONTROL, apply, fw, main, merge, must_fw, need, show, start_fleet, until, web, write


def scenario():
    hosts = start_fleet()
    text = service(more=source(', hold: true') + STAGES)
    web('src/app', '1', 'if self.path == "/risky": return self.say(200, str(os.path.exists("risky")))')
    merge('first'), apply(text), await_rollouts(1)
    must_fw('approve', 'web'), await_rollouts(2)
    must_fw('freeze', 'web', '--reason', 'two merges')
    write('src/app/risky', 'untested')
    held = merge('risky')
    need(until(lambda: fw('hold', held, '--reason', 'not yet')[0] == 0, 20), 'the commit could not be held')
    write('src/app/version', '2')
    tested = merge('second')
    must_fw('thaw', 'web'), await_rollouts(3)
    need(served(hosts[:1]) + served(hosts[:1], '/risky') == ['2', 'False'], 'the second commit did not ship alone')
    must_fw('approve', 'web', '--commit', tested), await_rollouts(4)
    must_fw('free', held, '--reason', 'try it'), await_rollouts(5)
    await_served(hosts[:1], True, '/risky')
    if not CONTROL:
        show('approve', 'web', '--commit', tested)
    until(lambda: 'True' in served(hosts[1:], '/risky'), 8)
    print('hosts have the freed commit:', served(hosts, '/risky'))
    return 'True' in served(hosts[1:], '/risky')


main(scenario)
