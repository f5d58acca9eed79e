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

An agent that is started with another *path* does not find the old supervisors. They exit when their folders are gone, or with `fleetwave drain`. After such an emptying, a supervisor that is killed still takes its program with it.

## Tests

`TestTheNextAgentFindsTheSupervisorAfterTheDataFolderIsEmptied`, `TestProgramsAreReplacedAfterTheDataFolderIsEmptied`, `TestAnAgentThatKnowsNoRunFolderFindsTheSupervisor`.
