# HO72. A home's first writes were lost in a switch

**Found by** a tester (a model), in "stop-fixes".

**How it showed.** A store's first write came while its successor was starting, and the successor served without it.

**Cause.** The home was looked into only before the start.

**Fix.** It is looked into again just before the switch. If it has come into use, the successor is stopped without having had a client, and is started again once the old program has gone. The finding stands for as long as that program serves, or a successor with a pid file would be started and stopped for ever.

A very first write that the old program makes after the switch cannot be saved. Up to the switch, that history is the same as that of a service which never writes, and such a service must switch without a pause. After it, both programs may have confirmed writes, and keeping either's loses the other's.

**Cost.** One more look at a folder in each switch. A release that is the first to write to the home as it starts is started twice.

**Test.** `TestAProgramIsStartedAgainIfItsHomeComesIntoUseWhileItStarts` in internal/host/agent.
