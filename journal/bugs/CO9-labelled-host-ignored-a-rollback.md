# CO9. A host that was given a label, and reached no controller, ignored a rollback

**Found by** a tester (a model), in "core".

**How it showed.** It could not renew its certificate, and served the barred build.

**Cause.** A relay dropped every ask of a host with old labels.

**Fix.** It passes on an ask if the service gives the host the same orders under both sets of labels.

**Cost.** Such a host starts programs with the overrides of its old labels until it renews.

**Test.** `TestAHostsOldLabelsCountOnlyWhereTheyMakeADifference` in internal/relay/aggregate.
