"""An unquoted value that begins with & loses its first word, which is taken for an anchor that nothing uses. Values that begin with ! or * are refused.
Right: the file is refused, or the program gets the value as it was written."""
import json

from harness.builds import QUICK, WEB, ship, try_apply
from harness.rig import CONTROL, get, main, start_fleet


def scenario():
    hosts = start_fleet()
    value = '&copy; Corvane 2027'
    if not try_apply(f'''
        name: web
        rollout: {json.dumps(QUICK)}
        run:
          <<: {json.dumps(WEB)}
          env:
            FOOTER: {json.dumps(value) if CONTROL else value}'''):
        return False
    ship('1', handle='if self.path == "/footer": return self.say(200, os.environ["FOOTER"])')
    print('the file has', repr(value), 'and the program', repr(got := get(hosts[0], '/footer')[1]))
    return got != value


main(scenario)
