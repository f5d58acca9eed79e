"""A commit is rolled back. After `thaw`, an unrelated commit takes it to every host again, under a hash that is not barred.
Right: it stays out until it is mended, reverted or freed on purpose, or the thaw is refused."""
from harness.orders import await_served, served, service, source
from harness.rig import CONTROL, apply, await_live, git, main, merge, must_fw, show, start_fleet, until, web, write


def scenario():
    hosts = start_fleet()
    text = service(more=source())
    web('src/app', 'good', 'if self.path == "/note": return self.say(200, str(os.path.exists("note")))')
    first = merge('first')
    apply(text), await_live(first)
    write('src/app/version', 'bad')
    await_live(merge('the fault'))
    must_fw('rollback', 'web'), await_served(hosts, 'good')
    if CONTROL:
        git('revert', '--no-edit', 'HEAD'), git('push', '-q', 'origin', 'main')
    if show('thaw', 'web')[0] == 4:
        return False
    write('src/app/note', 'unrelated')
    merge('unrelated')
    until(lambda: served(hosts, '/note') == ['True'] * 3, 60)
    print('hosts serve', served(hosts), 'and have the unrelated commit:', served(hosts, '/note'))
    return 'bad' in served(hosts)


main(scenario)
