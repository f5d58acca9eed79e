# CO44. A relabelled host with a hung disk ignored a rollback

**Found by** a tester (a model), in "core".

**How it showed.** It could not save its new certificate, and served the barred build.

**Cause.** A relay dropped every ask of a host with old labels.

**Fix.** It passes on an ask if the service gives the host the same orders under both sets of labels.

**Cost.** Such a host starts programs with the overrides of its old labels until it renews.

**Test.** `TestAHostsOldLabelsCountOnlyWhereTheyMakeADifference` in internal/relay/aggregate.
