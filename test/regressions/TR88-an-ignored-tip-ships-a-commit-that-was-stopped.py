"""CI reports that a commit has failed, or with CASE=hold an operator holds it. CI then publishes the next commit, which changes nothing
under source.paths, and the stopped commit goes out. The control does not publish that."""
from harness.rig import CASE, CONTROL, apply, main, need, show, write
from harness.trains import all_serve, hold, land, live, order, prepare, service, tell


def publish(one):
    order('publish', 'src/app', '-s', 'web', '--commit', one)


def scenario():
    first = prepare()
    apply(service(build=None, output=None, paths=['app']))
    publish(first), live(first)
    bad = land('harmful', harm=1)
    hold(bad) if CASE == 'hold' else order('publish', '-s', 'web', '--commit', bad, '--failed', 'its tests fail')
    write('src/NEWS', 'second\n')
    news = land('only news')
    if not CONTROL:
        need(show('publish', 'src/app', '-s', 'web', '--commit', news)[0] in (0, 4), 'publish has failed')
    shipped = all_serve('harm', 12)
    tell(bad, news)
    return bool(shipped)


main(scenario)
