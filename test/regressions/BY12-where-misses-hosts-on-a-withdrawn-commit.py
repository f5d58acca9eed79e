"""After a rollback, `where` says that the bad commit is live on 0 of 3 hosts, while all three report that they serve it.
It should count or name them."""
import re

from harness.rig import await_live, main, merge, show, start_fleet, web
from harness.stores import SLOW_START, patient, served, source_service, withdraw_slowly


def scenario():
    hosts = start_fleet()
    await_live(source_service(change=patient, before=SLOW_START))
    web('src/app', '2')
    await_live(bad := merge('two'))
    withdraw_slowly(hosts)
    text = show('where', bad)[1]
    print('hosts serve', served(hosts))
    return served(hosts) == ['2'] * 3 and bool(re.search(r'(?m)^Live on +0 of 3 hosts$', text)) and 'still' not in text


main(scenario)
