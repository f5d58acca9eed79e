"""A message has the line `Depends-On: A` right below its subject. The commit ships while A is held. It must wait for A.
CASE=squash: the line is in the message that `git merge --squash` writes, which indents it."""
from harness.rig import CASE, CONTROL, git, main
from harness.trains import begin, commit, ever, freeze, hold, land, live, push, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    schema = land('schema', schema=1)
    hold(schema)
    thaw()
    if CASE and not CONTROL:
        git('checkout', '-q', '-b', 'topic')
        commit(f'code\n\nDepends-On: {schema}', code=1)
        git('checkout', '-q', 'main'), git('merge', '-q', '--squash', 'topic'), git('commit', '-q', '--no-edit')
        code = push()
    else:
        code = land('code\n' + '\n' * CONTROL + f'Depends-On: {schema}', code=1)
    live(land('other', other=1))
    tell(code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
