"""Two people answer one bad secret. The first rolls it back and sets the right value. The second's `rollback --secret`, seconds later, rejects that fix.
Right: it is refused, as a second plain rollback is for two minutes. CASE=to has a bad build and `rollback --to`, which bars the fix."""
import json, os

from harness.operations import expect, fleet, history, secret, service, settle, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show


def scenario():
    fleet()
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--json'))['token']
    must_fw('login', 'other', '--token', token, '--identity', os.path.abspath('other'))
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    flags, give, text = (('--to', history()[0]['id']), ship, '{} PW=old') if CASE == 'to' else (('--secret', 'PW'), secret, 'b1 PW={}')
    give('bad'), expect(text.format('bad'))
    need(show('rollback', 'web', *flags)[0] == 0, 'refused')
    give('fix'), expect(text.format('fix'))
    if not CONTROL:
        show('rollback', 'web', *flags, '--identity', os.path.abspath('other'))
    settle()
    return tell('at the end') != [text.format('fix')] * 3


main(scenario)
