# OP42. Retiring keys stranded a service that the backup lacks

**Found by** a tester (a model), in "operations-3".

**How it showed.** After `keys retire`, `keep` could no longer verify the goal that its hosts had.

**Cause.** The retirement waited only for services on record.

**Fix.** It is refused while a relay has a goal of a service that the log lacks, and names it.

**Cost.** A stolen relay can delay a retirement until it is revoked, as it could before.

**Test.** `TestTheServicesThatOnlyRelaysKnowAreNamed`, and the script.

