"""`limits set --link "us-east, eu-west=10"` exits 0, but caps a region " eu-west" that no node can have. CASE=three: so does a list of three regions.
Right: the link is capped, or the flag is refused."""
import json

from harness.rig import CASE, CONTROL, main, must_fw, show, start_fleet


def scenario():
    start_fleet()
    show('limits', 'set', '--link', 'us-east,eu-west=10' if CONTROL else 'us-east,eu-west,ap-south=10' if CASE else 'us-east, eu-west=10')
    print(caps := json.loads(must_fw('limits', '--json'))['wan_overrides'])
    return any(cap[end] not in ('us-east', 'eu-west', 'ap-south') for cap in caps for end in ('region_a', 'region_b'))


main(scenario)
