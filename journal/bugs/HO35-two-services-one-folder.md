# HO35. A second service took a running store's folder

**Found by** a tester (a model), in "hosts".

**How it showed.** Two files named one absolute folder that was still empty. It was handed to the second service, and the first could not save.

**Cause.** An empty folder was taken to be nobody's.

**Fix.** A folder that is recorded for another service is refused, as is one above or within it.

**Cost.** Services can no longer share a `run.data`. A renamed service needs the old record removed.

**Test.** `TestTwoServicesCannotHaveOneFolder` in internal/host/volume.
