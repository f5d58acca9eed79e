# CO116. A bad build after an agent's rollback cut the sound program's requests

**Found by** a tester (a model), in "core-4".

**How it showed.** A candidate exited as it started, and every request under way in the healthy program failed.

**Cause.** A withdrawn agent's supervisor was killed at any program's fault.

**Fix.** A candidate's fault no longer counts. If the supervisor is the cause, the fallback that the host starts to check the candidate fails too. That gets it killed, and keeps the candidate from being barred.

**Cost.** Such a supervisor costs that one rollout its first tries on the host.

**Test.** `TestACandidatesFailureBesideAHealthyProgramIsNotTheSupervisorsTrouble` in internal/host/supervisor.
