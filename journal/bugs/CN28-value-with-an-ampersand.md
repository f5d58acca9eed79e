# CN28: a value that began with & lost its first word

**Found by** a tester (a model), in "connectors".

**How it showed.** `FOOTER: &copy; Corvane 2027` gave "Corvane 2027".

**Cause.** YAML reads that word as an anchor.

**Fix.** An anchor on a single value is refused unless an alias uses it.

**Cost.** Such a file must be mended before it is applied again. Stored services are left as they are.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
