# CO75: a restore shipped a held commit

**Found by** a tester (a model), in "core-3".

**How it showed.** It was on every host seconds after `keep --thaw`.

**Cause.** The hold was lost, and `keep` did not look at what the release leaves out.

**Fix.** The service stays frozen, and names the commit. `keep` cannot hold it by itself: the record may not have the commit yet, and the goal does not say why it is out.

**Cost.** A suspect or a culprit keeps the service frozen too.

**Test.** `state.TestKeepDoesNotThawOverALostHold`
