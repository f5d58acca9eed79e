# CO1: A majority elected nobody after a replacement

**Found by** a tester (a model), in "core".

**How it showed.** A controller missed `promote --replacing`, and returned as the leader died. It and the new member elected nobody.

**Cause.** The Raft library refuses a candidate that the voter's configuration lacks.

**Fix.** A candidate with a longer log is judged by its log alone, in the pre-vote and in the vote.

**Cost.** None known.

**Test.** `TestAControllerThatMissedAReplacementVotesForTheNewMember`.
