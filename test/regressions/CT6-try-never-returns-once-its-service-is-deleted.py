"""A job waits in `fleetwave try` when an operator deletes the service. The tryout is stopped, but the command prints nothing more and never
returns. Right: it exits, and not with 0. CASE=hotfix does the same while a hotfix is being built. In the control the order is ended with --end."""
from harness.builds import serving
from harness.outside import COPY, commit, follow
from harness.pauses import begin
from harness.rig import CASE, CONTROL, await_live, fw, git, main, merge, must_fw, need, repository, start_fleet, until, web, write


def scenario():
    hosts, origin = start_fleet(), repository()
    web('src', '1')
    first = merge('Begin')
    follow(origin, 'if [ -e slow ]; then sleep 600; fi; ' + COPY)
    await_live(first)
    git('checkout', '-q', '-b', 'change')
    web('src', 'change')
    if CASE == 'hotfix':
        write('src/slow', '')
    commit('A change')
    git('push', '-q', 'origin', 'change')
    verb = 'hotfix' if CASE == 'hotfix' else 'try'
    command = begin(verb, 'web', 'change', *['--for', '20s', '--count', '1'] * (verb == 'try'))
    need(until(lambda: 'change' in (serving(hosts) if verb == 'try' else fw('status', 'web')[1]), 30), 'it did not begin')
    must_fw(*([verb, 'web', 'change', '--end'] if CONTROL else ['delete', 'web', '-m', 'no longer needed']))
    ended = until(lambda: command.poll() is not None, 90)
    command.kill()
    print('it has exited' if ended else 'it is still waiting after 90 s', 'and has printed:\n' + command.communicate()[0])
    return not ended


main(scenario)
