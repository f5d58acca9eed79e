# CN107: a silent host that was included again held its rollout up

**Found by** a tester (a model), in "input-fixes".

**How it showed.** `ignore_silent` had left it out, and now the rollout waited for it.

**Cause.** The fix for OP3 put every returning host in the count.

**Fix.** It applies that rule again.

**Cost.** None.

**Test.** `TestASilentHostThatIsPutBackIsStillIgnored`

## A second form

**How it showed.** The script failed once on busy cores.

**Cause.** The leader timed the silence only of hosts in the count. If one of its checks fell between the two orders, it forgot the host, and later took it to have fallen silent on the new build.
The script gives its orders within one interval of 250 ms, unless the machine is busy. An operator would nearly always have met this form.

**Fix.** The leader times the silence of every member.

**Test.** `TestAHostThatIsExcludedForAWhileKeepsTheTimeAtWhichItFellSilent`
