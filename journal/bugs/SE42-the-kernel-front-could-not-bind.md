# SE42. After a drain, the `kernel` front could not bind for a minute

**Found by** a tester (a model), in "settings".

**How it showed.** The host said "address already in use", with nothing listening.

**Cause.** Steered connections have the front's port and the options of the program's socket. Without `SO_REUSEADDR` they hold the port in TIME_WAIT.

**Fix.** The supervisor sets that option on the program's socket before it steers to it.

**Cost.** None.

**Test.** `TestASteeredConnectionThatHasEndedLeavesTheAddressFree` in internal/host/proxy.
