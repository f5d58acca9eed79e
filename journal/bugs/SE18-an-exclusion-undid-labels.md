# SE18: Excluding a host after a restore undid its labels

**Found by** a tester (a model), in "settings".

**How it showed.** The host returned to its former tier, and got that tier's new secret.

**Cause.** The version of its certificate's labels was compared with that of its whole record.

**Fix.** It is compared with that of the record's labels.

**Cost.** None.

**Test.** `TestExcludingAHostDoesNotHideItsLostLabels`.
