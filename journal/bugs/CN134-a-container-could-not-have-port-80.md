# CN134. A container could not listen on its fixed port 80

**Found by** a tester (a model) of the fronts and containers.

**How it showed.** `apply` passed, and the build was blamed for "Permission denied".

**Cause.** A container's own root has no rights in the host's network.

**Fix.** `apply` refuses it, and names two ways out. Lowering the host's `ip_unprivileged_port_start` was rejected, since that opens those ports to every user.

**Cost.** A fleet whose hosts have lowered that is refused too.

**Test.** `TestAContainerIsRefusedAPortThatItCouldNotOpen` in internal/fleet.
