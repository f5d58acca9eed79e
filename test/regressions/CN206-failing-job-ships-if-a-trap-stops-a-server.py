"""A build starts a server, which its trap kills, and two jobs that it does not wait for. The second fails while the first is still at work, and the commit
ships. Right: "a failure counts wherever it is", also "in a background job". With CASE=killed its one job hangs, and `timeout` kills it.
In the control the failing job is the only one, and fails the commit."""
from harness.builds import crashing_check_ships
from harness.rig import CASE, CONTROL, main


def scenario():
    jobs = ['timeout -s KILL 5 sleep $((60 * n)) &'] if CASE == 'killed' else ['sleep $((8 * n)) &', '(sleep $((5 * n)); ./check) &']
    if CONTROL:
        jobs = ['(sleep $((5 * n)); ./check) &']
    return crashing_check_ships('\n'.join([
        'n=$(grep -c broken version || true)  # The jobs of the first commit end at once.', 'sleep 600 & server=$!', "trap 'kill $server' EXIT",
        *jobs, 'sleep 1']))


main(scenario)
