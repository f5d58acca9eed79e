"""Only Go's ways of quoting a secret are hidden. A Python program that logs its settings as JSON shows viewers a password that has a letter such as ä.
Right: it is hidden."""
from harness.builds import WEB, service, ship
from harness.connectors import operator
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet


def scenario():
    start_fleet()
    must_fw('secret', 'set', 'web', 'db', input=('pa' if CONTROL else 'pä') + 'ssword-Zq81xT')
    apply(service(run={**WEB, 'env': {'DB': {'secret': 'db'}}}))
    ship('1', before='import json; print(json.dumps({"db": os.environ["DB"]}), flush=True)')
    viewer = operator('viewer', must_fw('token', 'create', '--role', 'view'))
    text = show('logs', 'program', 'web', 'us-east-1', '--identity', viewer)[1]
    need('"db"' in text, 'the line is not in the log')
    return 'ssword-Zq81xT' in text


main(scenario)
