# SE20: `keep` asked for an `apply` that was refused

**Found by** a tester (a model), in "settings".

**How it showed.** Each refusal named an order that was refused too.

**Cause.** Stages and hosts cannot change under the record's rollouts, which only `keep` can end.

**Fix.** See [the rule for `keep`](../keep-by-content.md). `apply` takes the file, and its hosts and stages take effect with `keep`.

**Cost.** `keep --recorded` is then refused until the former file is applied again.

**Test.** `state.TestTheFileThatKeepAsksForIsTaken`
