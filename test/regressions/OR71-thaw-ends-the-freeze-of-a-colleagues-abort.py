"""A job freezes a service for a migration. A colleague then aborts a bad rollout, which freezes it too. The job's thaw ends both without a word, and the aborted commit goes out again.
Right: the thaw is refused, as it is if the colleague has also run `freeze` (the control). CASE=rollback has a rollback, and an unrelated merge."""
import json, os

from harness.operations import ever, expect, fleet, service
from harness.rig import CASE, CONTROL, apply, main, merge, must_fw, repository, show, web, write


def scenario():
    fleet()
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--json'))['token']
    other = '--identity', os.path.abspath('other')
    must_fw('login', 'other', '--token', token, *other)
    source = f'source: {{repository: {repository()}, build: "mkdir out && cp app/* out", output: out, poll: 200ms}}'
    web('src/app', 'good'), merge('first'), apply(service('A: a', source)), expect('good')
    apply(service('A: a', source, bake='5m')), write('src/app/version', 'bad'), merge('the fault'), expect('bad', ended=False)
    must_fw('freeze', 'web', '--reason', 'a migration')
    show(CASE or 'abort', 'web', '--reason', 'an incident', *other), expect('good')
    if CONTROL:
        must_fw('freeze', 'web', '--reason', 'an incident', *other)
    write('src/app/note', 'unrelated'), merge('unrelated')
    show('thaw', 'web', '--reason', 'the migration is over')
    return ever('bad', 20)


main(scenario)
