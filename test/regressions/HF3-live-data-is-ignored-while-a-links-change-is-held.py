"""A data service's `output` is the link `config/live -> v1`. A commit turns it to v2, and is held, so hosts keep v1. The next commit changes v1.
The builder follows the link as the branch has it, and calls that commit ignored. Hosts keep the old flags, although the branch without the held commit has the new ones.
Right: the change ships, as it does later with any change to v2. The control holds a commit that leaves the link alone."""
import os

from harness.operations import fleet
from harness.reports import answers, apply_unless_refused, reader, with_flags
from harness.rig import CONTROL, fw, main, merge, must_fw, need, repository, show, until, write


def scenario():
    fleet()
    origin = repository()
    write('src/config/v1/flags', 'one'), write('src/config/v2/flags', 'next'), os.symlink('v1', 'src/config/live')
    first = merge('Add flags')
    apply_unless_refused(with_flags(data=f', source: {{repository: {origin}, output: config/live, poll: 500ms, hold: true}}'))
    need(until(lambda: fw('where', 'flags', first, '--wait', '40s')[0] == 0, 40), 'the first commit did not ship')
    must_fw('ship', 'web', reader('b1'))
    need(until(lambda: answers() == ['one'] * 3, 30), 'the readers did not start')
    must_fw('freeze', 'flags', '-m', 'wait')
    if CONTROL:
        write('src/config/v1/more', 'more')
    else:
        os.remove('src/config/live'), os.symlink('v2', 'src/config/live')
    held = merge('Move on')
    need(until(lambda: fw('hold', held, '-m', 'too early')[0] == 0, 20), 'it was not held: ' + fw('hold', held, '-m', 'too early')[1])
    must_fw('thaw', 'flags')
    write('src/config/v1/flags', 'two')
    change = merge('Turn the checkout off')
    shipped = until(lambda: answers() == ['two'] * 3, 25)
    show('where', 'flags', change, '--wait', '3s'), print('flags:', answers())
    if not shipped:
        write('src/config/v2/flags', 'later'), merge('Change the other folder')
        until(lambda: answers() != ['one'] * 3, 20), print('after a change to v2:', answers())
    return not shipped


main(scenario)
