"""A commit is held, and a later one, which had been built with it too, ships without it. A `verify` is added that the held one fails. Once it is
freed, it ships in that old build, unverified. The control adds the `verify` while the later commit is still waiting."""
import json, time

from harness.builds import COPY, built_service, service, serving, stage, try_apply
from harness.rig import CONTROL, apply, await_live, main, merge, must_fw, need, show, until, web, write


def scenario():
    hosts, file = built_service(COPY + '; if [ -f feature ]; then cat feature >>out/version; fi', hold=True)
    stricter = service(source=json.loads(file)['source'] | {'verify': '! grep -q bad out/version'})
    web('src', '1')
    first = merge('Begin')
    apply(file)
    await_live(first)
    must_fw('freeze', 'web', '--reason', 'wait')
    write('src/feature', ' with a bad feature')
    feature = merge('The feature')
    web('src', '2')
    later = merge('Another change')
    need(until(lambda: stage(later) == 'built', 30), 'the later commit was not built')
    must_fw('hold', feature, '--reason', 'we have no check for this yet')
    if CONTROL:
        apply(stricter)
    must_fw('thaw', 'web')
    await_live(later)
    need(serving(hosts) == ['2'] * 3 and try_apply(stricter), 'the later commit did not ship alone')
    time.sleep(5)
    must_fw('free', feature)
    shipped = until(lambda: any('bad' in version for version in serving(hosts)), 40)
    time.sleep(2)
    show('where', feature)
    print('hosts serve', serving(hosts))
    return bool(shipped)


main(scenario)
