"""A held commit and one with `Depends-On` it are freed, ship and are rolled back. The first is held again, and the second ships without it.
The second must wait for the first."""
from harness.rig import CONTROL, main
from harness.trains import begin, ever, freeze, hold, land, live, order, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    schema = land('schema', schema=1)
    code = land(f'code\n\nDepends-On: {schema}', code=1)
    hold(schema)
    thaw()
    live(land('other', other=1))
    if not CONTROL:
        order('free', schema)
        live(code)
        order('rollback', 'web', '--reason', 'the schema is bad')
        hold(schema)
    later = land('later', later=1)
    thaw()
    live(later)
    tell(schema, code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
