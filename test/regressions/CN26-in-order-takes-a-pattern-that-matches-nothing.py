"""`in_order` takes patterns that `paths` refuses, such as "migrations, schema". They match nothing, so code ships ahead of a held migration.
Right: `apply` refuses the pattern, or the later commit waits."""
from harness.builds import built_service, serving, stage, try_apply
from harness.rig import CONTROL, await_live, main, merge, must_fw, need, show, until, web, write


def scenario():
    hosts, file = built_service('mkdir out; cp -r app.py version migrations out/', hold=True,
                                in_order=['migrations', 'schema'] if CONTROL else 'migrations, schema')
    web('src')
    write('src/migrations/1.sql', 'create table orders ();')
    first = merge('Begin')
    if not try_apply(file):
        return False
    await_live(first)
    must_fw('freeze', 'web', '--reason', 'for a moment')
    write('src/migrations/2.sql', 'alter table orders add discount int;')
    migration = merge('Add a column')
    need(until(lambda: stage(migration), 30), 'the commit was not seen')
    if show('hold', migration, '--reason', 'not before Monday')[0]:
        return False
    must_fw('thaw', 'web')
    web('src', 'reads the new column')
    show('where', merge('Read the column'), '--wait', '20s')
    print('hosts serve', serving(hosts), 'and the migration is', stage(migration))
    return 'reads the new column' in serving(hosts) and stage(migration) != 'live'


main(scenario)
