# CR8, U5: Ordinary orders left one host of eight to count

**Found by** a model tester, on real processes.

**How it showed.** Three hosts were excluded, three pinned and one drained, and nothing asked. A rollout then succeeded on the last host.

**Cause.** Each kind of order had a guard for its own kind, an exclusion by name had none, and the rules took shares of whatever was left.

**Fix.** `track/countfloor.go` has one floor, for every order, both rules and the success itself. `status`, `history` and `events` say how many hosts each share leaves out. See [the rule for the count](../count.md).

**Cost.** An order that breaks the floor needs `--yes` or `--allow-stop`, even if it names one host or empties only one stage.

**Test.** `rollout.TestAllOrdersShareOneFloor`, `TestTheRulesGetOnlyTheRoomThatOrdersLeave` and `TestAStageThatShrinksBelowTheFloorWaitsForAConfirmation`.
