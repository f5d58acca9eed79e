# HO9. One idle client halved the time to save

**Found by** a tester (a model), in "hosts".

**How it showed.** A store that needed 11 s of its 16 was signalled after 8 s, and killed 8 s later.

**Cause.** One number bounded the wait for clients and the save together.

**Fix.** The whole drain counts from the signal. With data or `stop-first` it counts from when the last client has gone too.

**Cost.** A program that hangs is killed later: after up to one and a half drains, or two with data.

**Test.** `TestAClientThatStaysIsCutOffBeforeTheTimeToSaveBegins` in internal/host/supervisor.
