"""A commit waits for a held one by Depends-On. A rebase gives both new ids. The hold passes on, and the dependant ships without its need."""
from harness.rig import CONTROL, git, main, until
from harness.trains import begin, ever, freeze, hold, land, push, reaches, seen, tell, thaw


def scenario():
    first = begin(hold=True)
    freeze()
    land('pushed by mistake', mistake=1)
    schema = land('add the schema', schema=1)
    user = land(f'use the schema\n\nDepends-On: {schema}', user=1)
    hold(schema)
    reaches(user, 'held')
    if not CONTROL:
        git('rebase', '-q', '--onto', first, schema + '^')
        schema, user = git('rev-parse', 'HEAD^'), seen(push())
    thaw()
    alone = until(lambda: ever(lambda files: 'user' in files and 'schema' not in files), 20)
    tell(schema, user)
    return alone


main(scenario)
