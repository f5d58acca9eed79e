# CN124: `resume` ended a colleague's pause

**Found by** a tester (a model), in "connectors-3".

**How it showed.** It said "Resumed", and every host got the build.

**Cause.** It cleared all pauses.

**Fix.** It is refused if several operators have paused, as `thaw` is. `--all` sends the pauses that the command has seen.

**Cost.** A new flag.

**Test.** `state.TestResumeEndsNoColleaguesPauseUnseen`
