"""A script replaces a stolen recovery key with `keys recovery FILE --key NEW`, and FILE still has the former key. The command exits with 0, and says to
replace the saved folders, but has made no key. The stolen one still allows a restore. With CASE=older, FILE has a key that was replaced long ago,
which becomes the fleet's again. Right: a new key, or a refusal, as without --key. The control names a file that does not exist."""
import shutil

from harness.operations import CONTROLLERS, backup, fleet, lose, order_restore, start_empty
from harness.rig import CASE, CONTROL, main, must_fw, show


def scenario():
    fleet()
    must_fw('keys', 'recovery', 'recovery.key', '--key', 'january')
    shutil.copy('recovery.key', 'stolen.key')
    if CASE == 'older':
        must_fw('keys', 'recovery', 'second.key', '--key', 'february')
    code, _ = show('keys', 'recovery', 'new.key' if CONTROL else 'recovery.key', '--key', 'after-the-theft')
    if code:
        return False
    backup(), lose(*CONTROLLERS), start_empty(*CONTROLLERS)
    code, text = order_restore('--recovery-key', 'stolen.key')
    print(f'a restore with the stolen key exits with {code}: {text}')
    return code == 0


main(scenario)
