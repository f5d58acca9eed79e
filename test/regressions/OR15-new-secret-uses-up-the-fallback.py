"""After a `secret set` the fallback is the same build with the former secret. When that build then fails, hosts serve nothing, although build 1 is sound.
Right: they fall back to build 1, as they do without the new secret. CASE=settings changes a variable instead."""
from harness.orders import WITH_SECRET, change, change_secret, fails_while, served, service, set_secret, ship
from harness.rig import CASE, CONTROL, apply, main, show, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    set_secret('one'), apply(service(WITH_SECRET))
    ship(1), ship(2, before=fails_while('late-fault'))
    if not CONTROL:
        change(service(', env: {PASSWORD: {secret: db}, A: b}')) if CASE else change_secret('two')
    write('late-fault', '')
    back = until(lambda: served(hosts) == ['1'] * 3, 45)
    print('hosts serve', served(hosts))
    show('status', 'web')
    return not back


main(scenario)
