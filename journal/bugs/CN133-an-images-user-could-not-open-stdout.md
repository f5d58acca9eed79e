# CN133. An image with a `USER` could not open `/dev/stdout`

**Found by** a tester (a model) of the fronts and containers.

**How it showed.** A sound image got "Permission denied", and was rolled back.

**Cause.** runc gives the container pipes of its own, which only the container's root may open.

**Fix.** The starter opens them to all before it changes the user. They have no name outside the container.

**Cost.** None.

**Test.** `TestContainers`, and the tester's script.
