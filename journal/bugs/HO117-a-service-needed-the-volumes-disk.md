# HO117. A service without data needed the volumes' disk

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** With only `--identity` a mount, a service that kept a log stayed down when the disk of `--volumes` was missing.

**Cause.** The fix of HO102 moved homes there although they lasted beside the identity.

**Fix.** They go there only if they would otherwise be in `--data`.

**Cost.** In a container whose `--data` is not a mount, homes last no longer than the container, as before.

**Test.** `TestAHomeThatLastsBesideTheIdentityNeedsNoOtherDisk` in internal/host/volume.
