# SE43: Going back to 0.2.0 hangs after a restore

**Found by** a tester (a model), in "settings".

**How it showed.** The old leader never began its term.

**Cause.** By reading: a restore adds a field to the member list, which every node keeps, and 0.2.0 proposes no command with a field that it does not know. The retirement of a store adds one too.

**Fix.** None was built. The fault is in a released program. The field shuts out keys that the restore has forgotten, so it cannot be left out, and to hide it in an older field would be code only for that program's sake.

**Test.** The tester's script, which is expected to fail.
