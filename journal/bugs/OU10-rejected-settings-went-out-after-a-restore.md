# OU10: settings that had been rolled back went out again after a restore

**Found by** a tester (a model), in a random load of orders and restores.

**How it showed.** The operator followed the manual: apply the files again, and run `keep --thaw`. Rejected settings then reached every host.

**Cause.** While a loss was open, no file counted as rejected, since a `--retry` might have been lost. `keep` then took every file from after the loss as new. If the backup was older than the rejection, nothing recorded that at all.

**Fix.** A rejection on record holds while a loss is open. If a lost `--retry` has given hosts those settings, `keep` sees that. The goal also carries the rejected file among its stops, and `keep` records it. A file from after the loss remembers whether it came with `--retry`, and `keep` drops it by the rule that `apply` uses, `staysOut`.

**Options.** A digest in the goal would be smaller. But `status` and `apply` describe a rejection from the file itself, so each would have needed a second path.

**Cost.** The goal of a service is larger by one run section for as long as its last file stays rejected.

**Test.** `TestRejectedSettingsStayOutThroughARestoreUntilTheyAreRetried`, and the script in both cases.
