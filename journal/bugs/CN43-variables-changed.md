# CN43: variables in `run.env` were dropped or changed

**Found by** a tester (a model), in "connectors".

**How it showed.** `PORT: 3000` and `FLEETWAVE_REGION` were overwritten, and `x7$PORT!k` got a number in its middle.

**Cause.** Hosts set those variables, and replace references to ports and data in values. Nothing said so.

**Fix.** A variable that the host would overwrite is refused. References stay, since addresses need them, but one without braces in the middle of other text is refused, with both readings named.

**Cost.** Such a file must be mended before it is applied again. Stored services are left as they are.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
