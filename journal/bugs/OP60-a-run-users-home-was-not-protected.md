# OP60. The home of a `run.user` was not protected

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A store kept its file in `$HOME` under `run.user`. A plain `ship` ran two programs on it, and under `stop-first` it was killed while it saved.

**Cause.** Only the home that Fleetwave makes was looked into.

**Fix.** The user's home is looked into too. Many system users have a home such as `/` or `/var/www`, so it counts only if it belongs to the user, and files that are as large as their originals in `/etc/skel` do not. Root's home has the administrators' files, and would make every switch of such a service a pause. It does not count, and nor does the home under an agent that is not root.

**Cost.** A service whose user has files pauses at each switch until its file states `start-first`. One that states `drain: 30s` gets a new release when it is next applied.

**Test.** `TestTheHomeOfAMachinesUserCountsOnlyIfItIsThatUsersOwn` in internal/host/volume, and the tester's script in both cases.
