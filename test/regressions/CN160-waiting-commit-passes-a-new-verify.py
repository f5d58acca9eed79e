"""A service is frozen, and a bad commit has been built. An admin adds a `verify` that refuses it, and thaws. The commit ships.
Right: it is built again, and fails, as one does whose build is under way. The control adds the check before the merge. CASE=build adds it to `build`."""
import json

from harness.builds import built_service, fate, serving, stage, try_apply
from harness.rig import CASE, CONTROL, apply, await_live, main, merge, must_fw, need, until, web


def scenario():
    hosts, file = built_service('mkdir out\ncp app.py version out/')
    stricter, key = json.loads(file), CASE or 'verify'
    stricter['source'][key] = stricter['source'].get(key, '') + '\n! grep broken out/version'
    web('src', 'sound')
    first = merge('Begin')
    apply(file)
    await_live(first)
    must_fw('freeze', 'web', '--reason', 'until builds are checked')
    if CONTROL:
        apply(json.dumps(stricter))
    web('src', 'broken')
    commit = merge('Break it')
    need(until(lambda: stage(commit) in ('built', 'staged', 'held', 'failed'), 90), 'the commit was not built')
    need(try_apply(json.dumps(stricter)), 'the file was refused')
    must_fw('thaw', 'web')
    fate(commit)
    return 'broken' in serving(hosts)


main(scenario)
