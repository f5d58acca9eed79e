# H3 = F6. A killed supervisor took its program and its socket with it

## How it showed

After SIGKILL of a supervisor nothing served until the program had started again, and thousands of connections were refused if no controller could be reached.
Two such deaths in one bake barred a sound build.

## Cause

Every program was tethered to its supervisor, only the supervisor had the socket, and the loss counted against the build with no excuse.

## Fix

- The supervisor sends the agent copies of its listening sockets, so new clients wait in the backlog.
- It keeps a record of the serving program in `/run`. A program is in the record, and free of its tether, only while it has the traffic. So adopting it starts nothing
  and moves no traffic, and needs no permit. Its output goes to a pipe that it has open for reading too, so it gets no SIGPIPE.
- The agent kills whatever else the dead supervisor has left, and starts the next one at once. That watches the program by a pidfd, and reports it as unchecked
  until it passes a check. If no supervisor can be started for 10 s, the program is drained and stopped.
- A lost supervisor gets the host's two excuses. A stable program just goes on. A candidate is replaced as it serves, so that one which kills its supervisor does
  so again, and is barred.

## Cost

Connections inside a proxy still break, and the counts of requests start again. An adopted program's exit status is unknown. The record has the program's secrets, in
memory and readable only by the agent's user. Each switch writes one small file in memory. A build that kills its supervisor is blamed at its third time, and not
its first. A stop-first candidate that does so only once is not restarted, and so is not blamed.

`Program` gains `adopted_ns`. A supervisor of 0.1.0 still takes its programs with it. An agent of 0.1.0 finds a new supervisor in the service's folder, as before,
and kills what that leaves.

## Tests

`internal/host/supervisor/adopt_test.go`, and `adoption.txt` in `internal/host/reconcile/testdata`.

These asserted that the serving program dies, or used that to kill it, and were changed:

- `TestProgramsDieWithTheirSupervisorAndTheNextIsStartedOnDemand` is now `TestAProgramWithoutTheTrafficDiesWithItsSupervisor`. It and two tests in `contain_test.go` use a
  program that has not been switched to. `TestAProcessThatLeavesItsCgroupIsStillStopped` covers both an adopted program and a dead one.
- `TestAFrozenSupervisorMakesTheHostUnhealthyAndIsReplaced` and `testContainerLimits` expect the adoption. `excuses.txt` expects the excuses.
- The agent tests' `powerCut`, `TestAProgramCannotPassForAnotherServicesProcess`, and the scenarios `answers-without-permits` and `slow-rollback` kill a program as well.
- The lab's checker took a process to have a frozen supervisor for as long as it lived. The lab now records when the frozen supervisor died, and the checker goes by that.

## Attacked

Somebody else saw the tests fail without the fix, killed 240 supervisors around a switch, and ran a health command in an adopted container. Three things broke, and are mended. One failed start of the
successor cost the program its life (`TestTheProgramAndItsSocketWaitForASupervisorThatCannotStartAtOnce`). After an adoption, a stop-first candidate's own crash was not counted (`adoption.txt`).
And in the two changed scenarios the supervisor and the program were drawn on different hosts, so no host lost both: now the first host does again. The other changed tests, and the checker's change, were read.

## A supervisor that is slow to exit

The script `blame-supervisor` failed under the race detector, which makes every process a second slower to exit. After SIGTERM the host kept asking the exiting supervisor to start the
build, and each refusal counted as a failure. With the two excuses, the second host reached five failures before it had blamed the build. The leader took it for a host that cannot run the
build, and gave the build to a third. A slow drain would do the same. `SupervisorState` now has `exiting`, and the host waits for the next supervisor, and meanwhile reports that it is blocked.
A supervisor of 0.1.0 does not send the field, and is asked as before. The test is `exiting-supervisor.txt`, in which one loss counted as seven failures. The script is unchanged.

## Process numbers that are used again

`TestDrainingAHostStopsWhatAKilledSupervisorLeft` failed once on a busy machine, where process numbers came round in about 15 s. No process survived in over 800 further runs.
The case was then run in a PID namespace whose init gives the number of each reaped stray to a new process at once.

That showed a fault in the sweep. It chose its processes before and during its search of `/proc`, and took their numbers on trust afterwards. So it could kill a stranger, or wait for ever
for one that it may not kill. It now compares start times after the search, which costs one more read for each marked process.

It also gave the test's failure, although the stray was dead: `expectGone` knew a process only by its number. It now compares a stray's start time too, and quotes the process's status. `supervisortest.Alive`
no longer takes a zombie that is being reaped (state X) to be alive. With the sweep of marked processes taken out, the test still fails every time.

A test of draining once took a reused process id for a stray, most likely: that could be forced, but not proved for the run in question. The tests now know a stray by its start time too.
Somebody else read that change, and it is as strict. The same search found that the sweep trusted ids across its scan. A fourth person wrote the test,
`contain.TestAStrangerThatIsGivenTheNumberOfAProcessDuringASearchIsLeftAlone`, and broke the same rule elsewhere: an adopted program without a cgroup took a stranger for its own, and signalled it.
Every search now takes a process's start time as it finds it. A number is still trusted from the moment that it is read or checked until the next call, or the end of one walk of a program's processes.
The same person read the wait for a supervisor that is exiting, and saw its transcript fail without it.
A fifth read that change and its test, and found nothing in it. But `TestAProcessThatLeavesItsCgroupIsStillStopped` failed about once in 75, and that was a bug. If the program died after the agent had spared it and before the
next supervisor looked, nobody killed its other processes, so they could run beside a stop-first successor. That supervisor now sweeps them (`TestAProgramThatDiesJustBeforeItsAdoptionLeavesNothingBehind`). It waits up to 5 s for them to end.
A sixth saw that test fail without the sweep, and had the same supervisor start another program afterwards, with each kind of cgroup and with none. Nothing broke.
