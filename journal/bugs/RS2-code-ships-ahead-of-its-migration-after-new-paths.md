# RS2: after new paths, code shipped ahead of its migration

**Found by** a tester (a model), on real processes.

**How it showed.** A folder was added to `source.paths` of a service with `run.once`. A later service then shipped code whose migration was in that folder, and had not run.

**Cause.** The fix of SD3 queues only the head. The commits that it stands for stayed ignored, and so let later services through. If a force push replaced that head, its successor was ignored (SD12), and nothing waited at all.

**Fix.** Later services wait with those commits while the one that stands for them is in the queue. If a force push drops that one, the fork takes its place, provided that it was ignored. The commits after the fork are read with the new paths anyway.

**Cost.** Later services wait for the answer with more commits than before. Ignored commits that are so old that the service has forgotten them still count as ignored.

**Test.** `state.TestLaterServicesWaitForTheCommitsThatNewPathsMayCover`
