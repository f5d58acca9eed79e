"""A build goes bad after its success, and is rolled back by order. The next has the same fault from its start. Its only wave is compared with the
moment before, whose five minutes are full of the withdrawn build's errors, and passes. Right: it is rolled back, as in the control, where the
withdrawn build had no errors."""
from harness.connectors import ship_after_withdrawal
from harness.rig import main

main(lambda: ship_after_withdrawal([100], {'max_ratio': 1.5}, bad=['3'])[0] == 0)
