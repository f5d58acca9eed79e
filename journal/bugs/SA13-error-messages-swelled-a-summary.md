# SA13: Hosts' error messages swelled a relay's summary

**Found by** reading 0a591e6a, which had the fix.

**How it showed.** With 400 hosts in trouble on each of 100 services, a summary had 12 MB. The leader hangs up on one of 32 MiB.

**Cause.** Messages were bounded for each service, and not in all.

**Fix.** A relay passes on about 4,096 in all. Each service keeps its share, and at least one.

**Cost.** In so wide a fault, `hosts` lacks the message of some hosts.

**Test.** `TestTroubleWithEveryServiceOfEveryHostFitsInASummary`.
