# CO113: A status that stood still said that it was fresh

**Found by** a tester (a model), in "core-4".

**How it showed.** A bare majority without stores took a rollback. A minute later `status` still showed the withdrawn build as healthy on every host, with an age of a few milliseconds.

**Cause.** The leader renews no status whose record is not durable, but the age was that of its last message.

**Fix.** The leader repeats such a status every 2 s, with the time for which it has been withheld, and `ageMs` is at least that. A relay also counts an earlier leader's status as old until the new one has sent its own.
To renew only the counts was rejected: they would give away a rollback that can still be lost.

**Cost.** One withheld service makes the list of all look old. Watchers then try other relays, as they do without a leader. Relays of 0.3.0 still give the wrong age.

**Test.** `bare-majority-aborts.txtar` and `TestAWithheldStatusStaysOldUnderANewLeader`.
