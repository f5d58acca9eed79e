# OT6: An old agent ran a program without its data

**Found by** a tester (a model), on real processes.

**How it showed.** An agent of 0.4.0 ignored `run.reads`, and counted as healthy. A relay of 0.4.0 kept a drain from ever happening.

**Cause.** Features waited only for the controllers' version.

**Fix.** See [Features and older nodes](../features-and-older-nodes.md).

**Cost.** Such files and orders are refused until the nodes that they concern have been upgraded.

**Test.** `TestAFeatureIsRefusedOnlyWhileAnAgentThatWouldGetItIsTooOld`, `TestAFeatureIsRefusedWhileARelayIsTooOld`, `TestAnAgentThatKnowsNoDataGetsNoPermitForAReaderAndProvesNothing`.
