# CO2. After ten minutes a second copy started while the first was saving

**Found by** a tester (a model), in "core".

**How it showed.** An agent with a new `--data` waited 600 s for a program that needed 625, and started another on its folder.

**Cause.** A timer bounded the wait, and its end was only a warning. K1 is the same timer at a shutdown.

**Fix.** The timer is deleted, and the unit `fleetwave-programs` has no limit either. The log names the processes every minute. An agent that is stopped meanwhile leaves the wait to the next one.

**Cost.** A hung program with data holds up that agent, or a shutdown, until an operator kills it. systemd itself forces a reboot after 30 minutes by default.

**Test.** `TestEachAgentWaitsForTheFormerFoldersProgramToSave` in internal/host/agent. It does not wait ten minutes, and shows that the wait follows the agent's life and no clock of its own.
