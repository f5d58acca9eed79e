"""A commit with `Depends-On: A` waits for the held A, and "ships when that does". A person reverts A, and the commit ships without it.
It must not ship unless somebody frees it."""
from harness.rig import CONTROL, main, show
from harness.trains import begin, ever, freeze, hold, land, live, reaches, revert, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    schema = land('schema', schema=1)
    hold(schema)
    thaw()
    code = reaches(land(f'code\n\nDepends-On: {schema}', code=1), 'held')
    show('where', code)
    if not CONTROL:
        revert(schema)
    live(land('other', other=1))
    tell(code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
