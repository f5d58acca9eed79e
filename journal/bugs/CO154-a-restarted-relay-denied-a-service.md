# CO154. A restarted relay said that a running service does not exist

**Found by** a tester (a model), in "core-5".

**How it showed.** A new leader could show no status, since both stores were down. A relay that had restarted answered `not_found`, and a fresh, empty list.

**Cause.** It heeded the leader's word that statuses are missing only for those that it had.

**Fix.** Until it has once had a status of every service, it answers `unavailable` for the list, and for a service that it lacks.

**Cost.** In such an outage, that relay shows no list at all. Clients ask another node.

**Test.** `TestABoardThatHasNeverBeenCompleteDeniesNoService`, and the script.
