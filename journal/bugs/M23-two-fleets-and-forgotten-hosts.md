# M23: Two fleets, and a host that cannot be revoked

**Found by** a tester (a model), in "core".

**How it showed.** A restore in a partition made two fleets. So did empty controllers with their first identity folders. After a restore a used token worked again, and a newer host could not be revoked.

**Cause.** A controller that is cut off sees the same as one whose peers are gone. Empty controllers that nobody reaches see the same as at a first installation. A restore forgets newer hosts, whose certificates stay good.

**Fix.** At first only the token was mended: see [SE19](SE19-a-restore-revived-tokens.md). For the rest these were weighed, and none was built.

- To refuse a restore unless every store can be fenced would also refuse it in a fire that took a store. It needs a way to declare stores gone.
- To found a fleet only on a further order would make the first installation harder. The admin's own member list could show the past, but not to a caller of the API.
- To shut forgotten hosts out would keep rollbacks from them while their programs run. Taking them back from their certificates is better, and needs relays to report them.

Then each was built in another form.

- While most voters are silent, a restore asks the stores twice. It is refused if one is still being marked, or is silent and not named with `--stores-down`.
- Every first installation begins with a token, so that is the further order, and costs nothing. Until then the controllers take no service, access file, limit or rotation, and give no backup, which would have replaced the real one.
- After a restore every host renews its certificate, and the leader records one whose name and number are free. A relay could not report them: one that has stayed up still has them in its directory.

**What is left.** A majority that is cut off from every store, too, looks just like one that has burnt, and a restore is then carried out. So is one on a first identity folder that no relay or store has reached. When the network heals, one side's orders are lost.
An admin who creates a token on empty controllers still founds a fleet. A forgotten host that never renews, such as a thief's copy, cannot be revoked by name.

**Cost.** A restore without a majority takes 1.5 to 5.5 s longer, and may need the flag. After one, all hosts renew, 200 a second.

**Test.** `TestARestoreRevivesNoToken`, `TestARestoreIsRefusedWhileTheOthersMayBeRunningTheFleet`, `empty-controllers-confirm-nothing.txtar` and `restore-recovers-a-host.txtar`.
## A last try

**The forgotten host is fixed.** A relay can report one after all, since it has the host's certificate: see [CO101](CO101-a-forgotten-host-never-came-back.md#agents-that-do-not-renew). Only a copy that connects to no relay stays off the record, and it gets no goal.

**Built and dropped: no confirmation without a store.** A restore fences the stores. So if nothing were durable until a store had marked it, the old majority could confirm nothing afterwards. That was one line, and the test of two fleets then passed.
But with the stores down, whole and connected controllers could then confirm no rollback, and five fault tests failed. That takes one outage, and this bug takes an outage and an operator who restores a living fleet.

**Why nothing in between exists.** Take three histories, in which A is a majority and B is one controller with the stores.

1. A has burnt, and B is restored. B must confirm orders, or no fleet survives a fire.
2. B and the stores have burnt. A must confirm orders and end rollouts, by P1.
3. A and B are cut apart, and B is restored.

No message crosses in any of them, so B cannot tell 3 from 1, nor A 3 from 2. Both therefore confirm in 3. A lease only moves the conflict to the moment when it runs out.

**The wait for `keep`.** A rollout that is running on a restored log gets no ending until `keep`, even past its deadline, unless every relay shows that no goal was lost. In one history it succeeded and that was shown, and in the other it never did. Only hosts and relays know, and they may be silent.
`knownbugs/run M23` shows both.

## Only one side confirms, and the restore stands

The three histories above assume that A must confirm orders with no store. But in the third, A always lacks a voter, since B is one. That gives a rule between the two that had been tried.

**Without a store, a decision is durable only once every voter has it.** For three controllers that was so already. For five it had taken four, and that was the whole of the expected failure. No fault test had to change, where "no confirmation without a store" had failed five.

**A second loss showed at the heal.** A had confirmed nothing, but it then saw B's term or its marks, took its own disks for old ones, jumped to a later era and overwrote B's log. The member list now has the first term after the last restore or overrule.
It travels ahead of every call between controllers and stores, and a controller votes for no log that ends before that term. So A waits, and says that it must be promoted.

| Other ways to make A give way | Why not |
|---|---|
| Probe the peers before each election in a new era. | It adds up to 2 s to elections beside a dead controller, and misses what a relay shows. |
| Have B refuse leaders whose log conflicts. | A would still take the stores and the relays. |

**Cost.** With five controllers, one controller down and no store reachable, orders are no longer confirmed, as with three. Rollbacks are still carried out, rollouts still end at their deadlines, and `overrule` ends the wait.
With one of five controllers down or slow, a confirmation waits for the nearest store's mark. That has not been timed. Controllers whose disks are from before an overrule now wait for an operator, where they used to go on as after a restore.

**Tests.** `TestControllersThatAreCutOffFromARestoreConfirmNothing`, `TestControllersThatWereCutOffFromARestoreDoNotUndoIt` and `restore-stands.txtar`.

**What is left.** An operator who names a store in `--stores-down` that is only cut off, together with the majority. To B that is the same as a fire, and to A the same as the loss of B. A's orders are then lost at the heal, and nothing lists them yet. They stay on A's disks until it is promoted.
By reading, A can also still take over if it hears of B only through a relay that was connected to both before the restore.
