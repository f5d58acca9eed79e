"""C has `Depends-On` B, and B has `Depends-On` the held A. B is outside `source.paths`, and C ships without A. It must wait for A."""
from harness.rig import CONTROL, main, write
from harness.trains import begin, ever, freeze, hold, land, live, tell, thaw


def scenario():
    begin(hold=True, paths=None if CONTROL else ['app', 'build.sh'])
    freeze()
    schema = land('schema', schema=1)
    hold(schema)
    thaw()
    write('src/tools/fill', 'fills the new table\n')
    tool = land(f'tool\n\nDepends-On: {schema}')
    code = land(f'code\n\nDepends-On: {tool}', code=1)
    live(land('other', other=1))
    tell(code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
