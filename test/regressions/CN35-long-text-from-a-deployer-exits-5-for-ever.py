"""A deployer's `publish --failed` with over 16 KiB of log exits 5, "repeat it", at every repeat, and the failure is never recorded. An admin's is cut short and taken.
Right: it is cut short too, or refused with exit 2 or 4."""
from harness.builds import service, stage
from harness.connectors import operator
from harness.rig import CONTROL, apply, fw, main, merge, must_fw, repository, start_fleet


def scenario():
    start_fleet()
    origin = repository()
    commit = merge('Begin')
    apply(service(source={'repository': origin}))
    ci = operator('ci', must_fw('token', 'create', '--role', 'admin' if CONTROL else 'deploy'))
    answers = [fw('publish', '-s', 'web', '--commit', commit, '--failed', 'a test has failed\n' * 1000, '--key', 'job-1', '--identity', ci) for _ in range(2)]
    print(*[(code, text[:200]) for code, text in answers], 'the commit is ' + stage(commit), sep='\n')
    return [code for code, _ in answers] == [5, 5]


main(scenario)
