# HO106. A trial that hung returned to a withdrawn agent

**Found by** a tester (a model), in "host-fixes-2".

CO110's fix did not ask after a trial that had got no permit. It now does, which costs 5 s in an outage. The test is `TestAnAgentThatWasWithdrawnMeanwhileIsNotStartedAfterATrialThatHangs`.
