# CN17: a second label after a comma did not limit a token

**Found by** a tester (a model), in "connectors".

**How it showed.** `--label tier=web,region=us-east` enrolled a host in eu-west.

**Cause.** "region=us-east" was read as a tier, which no host can have.

**Fix.** Labels that no node can have are refused, in flags, in tokens and in every `hosts` section.

**Cost.** A file with such a label must lose it.

**Test.** `TestALabelFlagHasOneLabel`, `TestARequestThatWouldBeMisreadIsRefused`
