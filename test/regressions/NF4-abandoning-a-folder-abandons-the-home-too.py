"""A service's home is data, although its file does not say so, as after an upgrade. A rollout that adds `run.data` is aborted. `apply` refuses the earlier
file, and advises --abandon-data for that folder. This abandons the home too, and the next build gets an empty, read-only one. Right: the home stays data."""
from harness.operations import ON_DB, fleet, history, lacks, ledger, put, service, settle, ship
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show, until, write

PLAIN = service(run_more=', replace: start-first')


def scenario():
    fleet(), apply(service(run_more=', home: data, replace: stop-first')), ship('b1', handle=ledger('HOME')), put('one')
    apply(PLAIN, '--hold'), ship('b2', handle=ledger('HOME'))
    if not CONTROL:
        apply(service(run_more=ON_DB.replace('stop-first', 'start-first'), bake='60s').replace('[100]', '[1, 100]'))
        need(until(lambda: 'ending' not in history()[0] and any('reached' in wave for wave in history()[0].get('waves', [])), 60), 'no host got the folder')
        must_fw('abort', 'web', '--reason', 'it needs no folder'), settle(2), fw('thaw', 'web')
        write('plain.yaml', PLAIN)
        code, text = show('apply', 'plain.yaml', '--take-back')
        need(code == 4 and 'another run.data' in text, 'the file was not refused for its folder')
        show('apply', 'plain.yaml', '--take-back', '--abandon-data'), settle(5)
    need(not lacks('one', 'before'), 'the program does not have its files')
    ship('b3', handle=ledger('HOME'))
    return lacks('one', 'afterwards')


main(scenario)
