"""`publish --failed "$(tail -c N log)"` cuts a character in two. The command then says that no controller answers, and exits 5 however often it is repeated. CASE=rollback: so does --reason.
Right: the text is cleaned and the order runs, or it is refused as wrong input."""
from harness.builds import service, ship
from harness.rig import CASE, CONTROL, apply, fw, main, merge, need, repository, start_fleet


def scenario():
    start_fleet()
    origin = repository()
    commit = merge('Begin')
    text = '\u2717 3 tests failed'.encode()[0 if CONTROL else 1:]
    if CASE == 'rollback':
        apply(service())
        ship('1'), ship('2')
        order = ['rollback', 'web', '--reason', text]
    else:
        apply(service(source={'repository': origin}))
        order = ['publish', '-s', 'web', '--commit', commit, '--failed', text]
    print(*(answer := fw(*order)))
    need(fw('status')[0] == 0, 'the controllers are down')
    return answer[0] == 5


main(scenario)
