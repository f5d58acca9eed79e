# The testers' reports

Each page is one tester's report, and the testers were models. A page's lines of code, its file names and [the ids of the promises](../promised-at-0.3.0.md) are those of the version that was tested.
Up to 0.5.0, a bug was taken out of its page when it was fixed. The later pages are whole. Its script is in [test/regressions](../../test/regressions), under its id.

The loads that the pages cite are now in [test/regressions/loads](../../test/regressions/loads):

| Page | Its load |
|---|---|
| connectors-3 | `exit-codes.py` |
| connectors-4 | `failing-buckets.py` |
| connectors-5 | `holds-and-paths.py` |
| connectors-6 | `changing-source.py` |
| core-2 | `racing-orders/load.py` |
| core-3 | `stages/load.py` |
| core-4 | `fronts/load.py`, `lasting-faults.py` |
| core-5 | `storms/load.py` |
| core-6 | `storms/replacing-controllers.py` |
| core-7 | `core/whole.py` |
| gate-fixes | `gates.py` |
