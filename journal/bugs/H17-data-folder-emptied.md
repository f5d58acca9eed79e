# H17. After the data folder was emptied, the old programs ran on for good

## How it showed

An agent was stopped, and started again on an empty folder. The old supervisor kept the port, so a withdrawn build went on serving, and a stop-first worker ran twice.

## Cause

The supervisor's lock and socket were in the data folder, so the new agent saw nothing of it. And the supervisor took its successor's socket for its own, and stayed.

## Fix

The lock and the socket are in `/run`, named by the path of the service's folder. The new agent finds the supervisor there. A supervisor notices within five seconds that its
folder is gone or is another one. With no agent connected it drains and exits, as before, and an agent that comes meanwhile sees that and waits. With an agent it reports its
programs as failed through the host's fault, so they serve until they have been replaced. One that has `run.data` or is stop-first is stopped at once, since its files may be gone.
Starting a supervisor also needs no write to the data disk any more.

## Cost

An agent that is started with another *path* first drains the old programs, so nothing serves until it has the builds again. After an emptying, a supervisor that is killed still takes its program with it.

## Tests

`TestTheNextAgentFindsTheSupervisorAfterTheDataFolderIsEmptied`, `TestProgramsAreReplacedAfterTheDataFolderIsEmptied`, `TestAnAgentThatKnowsNoRunFolderFindsTheSupervisor`.

## Attacked

Somebody else saw the tests fail without the fix, and broke it twice. With another `--data` the old programs still ran on, and `drain` missed those of a removed folder: a link in `/run` now leads
to the former folder (`TestAnAgentWithAnotherDataFolderStopsTheProgramsOfTheFormer`). And removing the run folder, as systemd does in `/dev/shm` at a logout, stopped the programs, and would have let another user
make it again (`TestASupervisorRestoresARunFolderThatHasBeenRemoved`, `TestNoRecordIsWrittenToAPlaceThatAnotherUserHasMade`). The supervisor's tests pass without root too.
A third person started a copy of a running agent's identity with another data folder on the same machine, and then restarted the first. Its program was left alone.
