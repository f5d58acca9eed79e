# CN15: the JSON API dropped fields that it did not know

**Found by** a tester (a model), in "connectors".

**How it showed.** CreateToken with "service" for "services" gave a token for every service.

**Cause.** Connect's JSON codec discards unknown fields and enum values, before `CheckKnown` could see them.

**Fix.** Controllers, relays and agents use `wire.StrictJSON`. `CheckKnown` now sees each order as it arrives, since some, such as CreateToken, never became part of a command.

**Cost.** A caller that sends fields of its own is refused.

**Test.** `TestARequestThatWouldBeMisreadIsRefused`
