# M24: an older leader ignored settings that it did not know

**Found by** reading the documents (a model).

**How it showed.** It was not shown on processes. The manual only said to use no new feature during an upgrade.

**Cause.** A follower stores what it does not know, and as leader decided without it.

**Fix.** It starts no rollout of such a service, and lets none advance whose policy it does not understand. Rollbacks go on. Controllers of 0.3.0 and before cannot be changed, so this holds from the next upgrade on.

**Cost.** Such a service does not ship until a newer controller leads.

**Test.** `state.TestAnOlderLeaderShipsNothingUnderASettingThatItWouldIgnore`
