# CO50. An unconfirmed label kept a host on a barred build

**Found by** a tester (a model), in "core".

**How it showed.** Relays had heard of the label, and the host could not renew.

**Cause.** A relay dropped every ask of a host with old labels.

**Fix.** It passes on an ask if the service gives the host the same orders under both sets of labels.

**Cost.** Such a host starts programs with the overrides of its old labels until it renews.

**Test.** `TestAHostsOldLabelsCountOnlyWhereTheyMakeADifference` in internal/relay/aggregate.
