# CN122. `X_Forwarded_For` put another address last

**Found by** a tester (a model) of the fronts and containers.

**How it showed.** A server that folds underscores took a client's own claim for its address.

**Cause.** That header was passed on after the true one.

**Fix.** Every such spelling of this one header is dropped.

**Cost.** None.

**Test.** `TestNoSpellingOfAHeaderPutsAnotherAddressLast` in internal/host/proxy.
