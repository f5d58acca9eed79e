# CN26: `in_order` took patterns that match nothing

**Found by** a tester (a model), in "connectors".

**How it showed.** With `in_order: migrations, schema`, code went live without its held migration.

**Cause.** Only `paths` passed `checkPaths`.

**Fix.** Both do.

**Cost.** Such a file must be mended before it is applied again. Stored services are left as they are.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
