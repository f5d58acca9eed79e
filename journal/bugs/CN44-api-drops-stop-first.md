# CN44: the JSON API dropped "stop-first", and writes were lost

**Found by** a tester (a model), in "connectors".

**How it showed.** ApplyService with the file's spelling answered 200. Old and new programs ran side by side, and 18 of 37 confirmed writes were lost.

**Cause.** Connect's JSON codec discards unknown fields and enum values, before `CheckKnown` could see them.

**Fix.** Controllers, relays and agents use `wire.StrictJSON`. `CheckKnown` now sees each order as it arrives, since some, such as CreateToken, never became part of a command.

**Cost.** None.

**Test.** `TestARequestThatWouldBeMisreadIsRefused`
