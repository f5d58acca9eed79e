# CN42: an empty `window:` was always open

**Found by** a tester (a model), in "connectors".

**How it showed.** A release passed its gate. With an empty `health:`, a program that answered only 500 succeeded.

**Cause.** A key with nothing under it was read as a section of defaults.

**Fix.** The reader refuses that for every section, but for a named port, whose name says enough. A window that would always be open is refused in the API too.

**Cost.** Such a file must be mended before it is applied again. Stored services are left as they are.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
