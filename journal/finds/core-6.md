# The core, sixth test: orders across faults, and a record, at 2411f951

Run each script as root: `python3 SCRIPT PATH/TO/fleetwave`. It exits with 1 if the fault shows. With `CONTROL=1` it leaves its trigger out, and exits with 0.

## The record

25 runs on new seeds, from 26001: 14 of core-5/load.py, 7 of `load.py` here, 2 of core-4's (one began on 0.3.0), and one each of core-2's and core-3's. They had about 1,500 faults and 200,000 requests.
`load.py` is core-5's with one more fault: a controller is replaced, 31 times in all, on one, three and four controllers. It takes CHECKOUT/bin/fleetwave.

No promise was broken. The one alarm, in seed 26010, is the checker's: a 502 a millisecond after a build that is made to die had exited. In four records, hosts of `roam` were down together only after a `delete` (E75).
The loads always name the rollout that a rollback means, so they cannot show CO200.

## The newest commit

OR3 does not show (2 of 2), nor does CO175 (1 of 1). CO191's control now shows the fault too, since it relied on the refusal that was undone. So its script has no passing control, and last-test/FINDS.md cites a function and a promise that are gone.

## Leads

These were only read.

- A host that is excluded in a last wave can be labelled into a later stage, and so return from the running rollout's new `run.data` (state/stages.go, `checkStaysInStage`; state/datamoves.go).
- A new leader forgets `someHealthy` (rollout/secrets.go), so it may take a rollback across a move of `run.data` if no host is healthy by then.
- `ship --build --detach` returns before two stores have the build.
