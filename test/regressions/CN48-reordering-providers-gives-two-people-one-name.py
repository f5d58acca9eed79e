"""A provider that is added at the top of the access file takes over the plain addresses, and no session ends. Two accounts then give orders under one name in `audit`.
Right: no two accounts ever share a name."""
import json

from harness.builds import service
from harness.connectors import provider, sign_in
from harness.rig import CONTROL, apply, fw, main, must_fw, show, start_fleet, write


def scenario():
    start_fleet()
    apply(service())
    issuer, token = provider()
    company, partner = ({'name': name, 'issuer': issuer, 'client_id': name} for name in ('company', 'partner'))

    def order_as(name, *providers):
        write('access.yaml', json.dumps({'providers': providers, 'grants': [{'provider': p['name'], 'groups': ['web'], 'role': 'deploy'} for p in providers]}))
        if fw('access', 'apply', 'access.yaml')[0] == 0:
            print(*sign_in(name, token(aud=name, sub=name + '-1', email='operator@example.com', email_verified=True, groups=['web'])))
            must_fw('freeze', 'web', '--reason', f'an account of {name}', '--identity', name)
    order_as('company', company)
    order_as('partner', *([company, partner] if CONTROL else [partner, company]))
    print('the first session afterwards:', fw('thaw', 'web', '--identity', 'company'))
    show('audit', '--limit', '5')
    names = [record['by'] for record in json.loads(must_fw('audit', '--json'))['records'] if 'an account of' in record['what']]
    return len(names) > len(set(names))


main(scenario)
