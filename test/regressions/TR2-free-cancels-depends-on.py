"""A commit with `Depends-On: A` is held by an order of its own, and freed. It then ships while A is still held. It must wait for A.
CASE=earlier: it is held and freed before A is held at all."""
from harness.rig import CASE, CONTROL, main, show
from harness.trains import begin, ever, freeze, hold, land, live, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    schema = land('schema', schema=1)
    code = land(f'code\n\nDepends-On: {schema}', code=1)
    if not CASE:
        hold(schema)
    if not CONTROL:
        hold(code)
        show('free', code)
    if CASE:
        hold(schema)
    thaw()
    live(land('other', other=1))
    tell(schema, code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
