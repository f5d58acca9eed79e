"""`limits set --host` and `limits set --wan` run at the same moment. Both exit with 0, and one of the two caps is not set.
Right: each changes only the cap that it names, or one is refused."""
from harness.orders import answer, at_once, operator
from harness.rig import CONTROL, fw, main, start_fleet


def scenario():
    start_fleet()
    other = operator('second')
    for n in range(1, 21):
        wanted = {'host_mbit': 100 + n, 'wan_mbit': 500 + n}
        orders = ('limits', 'set', '--host', str(100 + n)), ('limits', 'set', '--wan', str(500 + n), *other)
        results = [fw(*order) for order in orders] if CONTROL else at_once(*orders)
        now = answer('limits')
        if any(code == 0 and now.get(cap) != wanted[cap] for cap, (code, _) in zip(wanted, results)):  # noqa: B905
            print(f'round {n}: confirmed {wanted}, and the fleet has {now}')
            return True
    return False


main(scenario)
