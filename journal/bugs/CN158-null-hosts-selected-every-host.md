# CN158. `"hosts": null` selected every host

**Found by** a tester (a model), in "connectors-4".

**How it showed.** A service and its secret went to the whole fleet.

**Cause.** As in CN156.

**Fix.** The codec refuses `null` anywhere in a service.

**Cost.** That refusal.

**Test.** `TestAnEmptyValueWidensNeitherAGrantNorAService`.
