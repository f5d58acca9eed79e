# K38: A stolen relay can stop the programs of agents of 0.2.0

**Found by** reading the journal.

**How it showed.** It was only read.

**Cause.** Such an agent obeys a dismissal that was signed for other hosts.

**Fix.** None. The thief and the old agent are the only two that take part, and neither runs code of this version. It ends when the agent is upgraded.

**Cost.** None.

**Test.** None.
