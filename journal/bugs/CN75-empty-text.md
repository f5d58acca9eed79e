# CN75: empty text in a service file meant the default

**Found by** a tester (a model), in "connectors".

**How it showed.** With `branch: ""`, hosts that followed a release branch got main. An empty `verify` or `health.http` turned its check off.

**Cause.** The defaults take "" for absent.

**Fix.** The reader refuses empty text and empty commands. `source.build` and `source.output` may be empty together, since they have no default.

**Cost.** Such a file must be mended before it is applied again.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
