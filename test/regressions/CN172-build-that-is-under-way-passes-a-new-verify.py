"""A commit is being built when `apply` adds a `verify` that it fails. The builder starts it again under the new file, but the old attempt goes on,
finishes first and ships. With CASE=build the build command changes, and hosts get the former command's output.
Right: "one to `build`, `verify` or `output` [builds again] all that wait". The control applies the file before the merge."""
import json, time

from harness.builds import COPY, built_service, fate, service, serving, stage, try_apply
from harness.rig import CASE, CONTROL, apply, await_live, main, merge, need, until, web, write

SLOW = 'sleep "$(cat slow)"; ' + COPY


def scenario():
    hosts, file = built_service(SLOW)
    source = json.loads(file)['source']
    web('src', 'first')
    write('src/slow', '0')
    first = merge('Begin')
    apply(file)
    await_live(first)
    changed = service(source=source | ({'build': SLOW + '; echo " and mended" >>out/version'} if CASE == 'build' else {'verify': '! grep -q bad out/version'}))
    if CONTROL:
        apply(changed)
    web('src', 'bad')
    write('src/slow', '10')
    bad = merge('A slow build')
    need(until(lambda: stage(bad) == 'building', 20), 'it was not being built')
    time.sleep(3)
    need(try_apply(changed) and stage(bad) == 'building', 'the build ended too soon')
    need(fate(bad, 120) in ('live', 'failed', 'held'), 'the commit was not judged')
    print('hosts serve', serving(hosts))
    return 'bad' in serving(hosts)


main(scenario)
