"""An order with `--key ""`, as from an unset variable, runs again when it is repeated. Right: exit 2. The control has a real key.
CASE=version gives `apply --if-version -2`, which is applied unchecked. CASE=json puts an unknown flag before --json, and gets no error object."""
from harness.builds import WEB, service, try_apply
from harness.rig import CASE, CONTROL, apply, fw, main, show, start_fleet


def scenario():
    if CASE == 'json':
        return '"exit_code"' not in show('status', *(['--json', '--bogus'] if CONTROL else ['--bogus', '--json']))[1]
    hosts = start_fleet()  # noqa: F841
    apply(service())
    if CASE:
        return try_apply(service(run=WEB | {'drain': '5s'}), '--if-version', '77' if CONTROL else '-2')
    answers = [fw('secret', 'set', 'web', 'db', '--key', 'job' if CONTROL else '', input='password') for _ in range(2)]
    print(answers)
    return answers[0] != answers[1]


main(scenario)
