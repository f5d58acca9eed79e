"""After a restore, `keep` is refused for a service with a name of 110 characters: "the request, or its key, is too large". It stays frozen.
Right: names of up to 128 characters work in every command."""
from harness.orders import QUICK, lose_controllers_and_restore, program
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet


def scenario():
    start_fleet()
    name = 'j' * (20 if CONTROL else 110)
    apply(f'name: {name}\nrun: {{command: sleep 600}}\n' + QUICK)
    must_fw('ship', program(1), '-s', name)
    must_fw('backup', 'fleet.backup')
    lose_controllers_and_restore('fleet.backup')
    code, text = show('keep', name, '--thaw')
    need(code == 0 or 'too large' in text, 'keep failed for another reason')
    show('thaw', name)
    return code != 0


main(scenario)
