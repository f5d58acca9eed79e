"""A commit that waits for a held one is reverted, and landed again without `Depends-On`. `where` calls the new one live, and no host has its change.
A commit that is called live must be on the hosts."""
from harness.rig import CONTROL, main
from harness.trains import begin, built, freeze, hold, land, live, revert, served, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    schema = land('schema', schema=1)
    hold(schema)
    old = land(f'urgent fix\n\nDepends-On: {schema}', fix=1)
    if CONTROL:
        hold(old)
    revert(old)
    again = land('urgent fix, which does not need the schema after all', fix=1)
    built(again)
    thaw()
    live(again)
    tell(old, again)
    return 'fix' not in served()


main(scenario)
