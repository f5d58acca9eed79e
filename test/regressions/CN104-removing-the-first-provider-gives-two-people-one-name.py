"""Putting a partner before the first provider of people is refused. But if the first is removed, the partner's accounts get its plain addresses all the same.
CASE=rename: the first is renamed and moved down. Right: no two accounts ever share a name in `audit`. The control leaves the providers alone."""
import json

from harness import connectors
from harness.operations import fleet, service
from harness.rig import CASE, CONTROL, apply, main, must_fw, show, write


def scenario():
    fleet()
    apply(service())
    issuer, id_token = connectors.provider()
    company, partner = ({'name': name, 'issuer': issuer, 'client_id': name} for name in ('company', 'partner'))

    def order_as(name, *providers):
        write('access.yaml', json.dumps({'providers': providers, 'grants': [{'provider': p['name'], 'groups': ['web'], 'role': 'deploy'} for p in providers]}))
        if show('access', 'apply', 'access.yaml')[0] == 0:
            print(*connectors.sign_in(name, id_token(aud=name, sub=name + '-1', email='operator@example.com', email_verified=True, groups=['web'])))
            must_fw('freeze', 'web', '--reason', f'an account of {name}', '--identity', name), must_fw('thaw', 'web', '--identity', name)
    order_as('company', company, partner)
    order_as('partner', *([company, partner] if CONTROL else [partner, company | {'name': 'staff'}] if CASE == 'rename' else [partner]))
    print(names := [record['by'] for record in json.loads(must_fw('audit', '--json'))['records'] if record['what'].startswith('froze')])
    return len(names) > len(set(names))


main(scenario)
