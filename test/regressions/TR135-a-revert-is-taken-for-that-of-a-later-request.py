"""Two pull requests have the same title, and were branched before either was merged. GitHub's Revert button undoes the first. `where` then calls
the second reverted, although every host has its change, and the first live. In the control the titles differ."""
from harness.builds import COPY, built_service, serving, stage
from harness.rig import CONTROL, apply, await_live, git, main, merge, need, show, web


def pull(number, branch, title):
    git('checkout', '-q', 'main')
    git('merge', '-q', '--no-ff', '-m', f'Merge pull request #{number} from corvane/{branch}\n\n{title}', branch)
    git('push', '-q', 'origin', 'main')
    return git('rev-parse', 'HEAD')


def scenario():
    hosts, file = built_service(COPY)
    web('src', 'sound')
    first = merge('Begin')
    apply(file)
    await_live(first)
    for branch, version, before in (('one', 'bad', ''), ('two', 'sound', 'version += " and more"')):
        git('checkout', '-q', '-b', branch, first)
        web('src', version, before=before)
        git('commit', '-qam', 'A change')
    bad, sound = pull(42, 'one', 'Update dependencies'), pull(43, 'two', 'Another title' if CONTROL else 'Update dependencies')
    await_live(sound)
    git('checkout', '-q', '-b', 'revert-42-one')
    git('revert', '--no-commit', '-m', '1', bad)
    git('commit', '-qm', 'Revert "Update dependencies"')
    await_live(pull(44, 'revert-42-one', 'Revert "Update dependencies"'))
    need(serving(hosts) == ['sound and more'] * 3, 'hosts do not serve the branch')
    show('where', bad), show('where', sound)
    return stage(sound) == 'reverted'


main(scenario)
