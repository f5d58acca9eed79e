"""For a viewer or a deployer, `plan` of the very file that is applied says "with changes to notify", since it compares with the hidden addresses.
Right: it says "unchanged"."""
import json

from harness.builds import service
from harness.connectors import Receiver, operator
from harness.rig import CONTROL, apply, main, must_fw, start_fleet


def scenario():
    start_fleet()
    apply(service(notify=[Receiver().url]))
    reviewer = operator('reviewer', must_fw('token', 'create', '--role', 'admin' if CONTROL else 'deploy'))
    print(*must_fw('plan', 'service.yaml', '--identity', reviewer).splitlines()[:2], sep='\n')
    return bool(json.loads(must_fw('plan', 'service.yaml', '--json', '--identity', reviewer))['changes'])


main(scenario)
