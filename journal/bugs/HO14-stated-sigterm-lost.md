# HO14. A stated `SIGTERM` lost to the image's stop signal

**Found by** a tester (a model), in "hosts".

**How it showed.** The program got the image's SIGQUIT, and did not save.

**Cause.** The default was filled in, so a host could not tell it from a stated SIGTERM.

**Fix.** The run section marks a stated SIGTERM, and only for a container. Leaving the default out would have changed the id of every release.

**Cost.** A container service that states it is restarted once, when its file is next applied.

**Test.** `TestAStatedStopSignalOutranksTheImages` in internal/host/supervisor.
