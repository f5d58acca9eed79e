"""A commit that tries to fix a bad one is rejected and barred too. `where` calls it `held`, and `where --wait` runs out with exit 5.
The runbook calls a rejected build `failed`, for which the exit code is 3."""
from harness.rig import CONTROL, await_live, main, merge, need, show, start_fleet, until, web
from harness.stores import source_service, status


def scenario():
    start_fleet()
    await_live(source_service())
    for version in '2' if CONTROL else '23':
        web('src/app', version, before='sys.exit("broken")')
        commit = merge('version ' + version)
        need(until(lambda: (r := status().get('rollout')) and r['release']['commit'] == commit and r.get('ending'), 90), 'no ending')  # noqa: B023
        need(status()['rollout']['ending']['cause'] == 'CAUSE_VERDICT', 'no verdict')
    code = show('where', commit, '--wait', '20s')[0]
    show('where', commit), show('commits', 'web')
    return code != 3


main(scenario)
