"""Two of five controllers lose their disks while the stores are down. With two that lagged they form a majority at once, which has lost a confirmed rollback, and sends hosts to the barred build.
Right: they wait for a store or for the fifth controller, which have it."""
from harness.network import play, say
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, *rest = f.roles()
    wiped, lagging = rest[:2], rest[2:]
    f.kill(*lagging)
    f.do('rollback', 'app', '--reason', 'bad')
    lost = f.settle('v3')
    f.power_off(leader, *wiped, *f.stores)
    for c in wiped[:1 if CONTROL else 2]:
        f.wipe(c)
    f.start(*rest)
    moved = until(lambda: 'v2' in f.served().values(), 25)
    say('hosts:', f.served())
    f.start(*f.stores)
    moved = moved or until(lambda: 'v2' in f.served().values(), 15)
    f.start(leader), f.rejoined(leader)
    f.fw('history', 'app')
    say('hosts:', f.served())
    return moved or not f.outcome(lost, 10)


play(scenario, controllers=5)
