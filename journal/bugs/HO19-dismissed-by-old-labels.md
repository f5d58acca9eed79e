# HO19. A relabelled host was dismissed by its old labels

**Found by** a tester (a model), in "hosts".

**How it showed.** A service selected the host throughout, which stopped its program all the same.

**Cause.** The relay judged by the certificate alone.

**Fix.** It dismisses a host only if the directory's labels leave it out too. A host whose new labels its goal does not select waits for a relay's first message, which may bring a goal that does.

**Cost.** A host that cannot renew keeps its program, and gets no goals of a service that only its new labels select.

**Test.** `TestAHostsOldLabelsCountOnlyWhereTheyMakeADifference` in internal/relay/aggregate.
