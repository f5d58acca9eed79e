"""A merge without a checkout ignores .gitattributes. Every commit adds a line to a changelog that has `merge=union`, and one breaks the build.
`git revert` in a clone takes that one out alone. Right: so does Fleetwave, and the three sound commits after it ship. CASE=hold uses `hold: true`."""
import os

from harness.builds import stage
from harness.outside import COPY, commit, follow, push, reaches
from harness.rig import CASE, CONTROL, await_live, fw, git, main, merge, must, need, repository, show, start_fleet, web, write


def change(name, subject):
    write(f'src/{name}', subject)
    if not CONTROL:
        with open('src/CHANGELOG.md', 'a') as log:
            log.write(f'- {subject}\n')
    return commit(subject)


def scenario():
    start_fleet()
    origin = repository()
    web('src')
    write('src/.gitattributes', 'CHANGELOG.md merge=union\n')
    write('src/CHANGELOG.md', '# Changes\n\n- Begin\n')
    first = merge('Begin')
    follow(origin, COPY + '; cp -r page-* out/ 2>/dev/null || true', **({'hold': True} if CASE == 'hold' else {'on_culprit': 'revert', 'revert_after': '0s'}))
    await_live(first)
    culprit = change('broken', 'Round the totals')
    sound = [change(f'page-{n}', f'Add page {n}') for n in range(3)]
    push()
    must('git', 'clone', '-q', origin, 'clone'), git('revert', '--no-edit', culprit, at='clone')
    need(not os.path.exists('clone/broken') and os.path.exists('clone/page-2'), 'git cannot revert it alone')
    need(reaches(culprit, ['failed' if CASE == 'hold' else 'reverted'], 120), 'the culprit was not named: ' + fw('where', culprit)[1])
    fates = [reaches(one, ['live', 'reverted'], 15) or stage(one) for one in sound]
    show('where', sound[-1])
    print('the sound commits are', fates)
    return fates != ['live'] * 3


main(scenario)
