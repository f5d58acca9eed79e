# HO7. A change of `run.user` stopped the program, and was then refused

**Found by** a tester (a model), in "hosts".

**How it showed.** A store with an absolute folder was stopped and restarted, and the `chown` that `status` advised took its folder away.

**Cause.** The supervisor judged by the folder's owner whether it was the service's, after the stop.

**Fix.** A recorded folder is the service's, and is handed over. The agent refuses a stranger's folder before anything stops.

**Cost.** One more field in the supervisor's protocol.

**Test.** `TestOnlyAServicesOwnFolderIsHandedToAnotherUser` in internal/host/volume.
