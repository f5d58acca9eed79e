# LC4: A build that made up to half of the hosts leave succeeded

**Found by** a model, while checking the promises. A model tester's random runs then showed it in 8 of 9 chances.

**How it showed.** A third of the hosts left the fleet during the last bake, as they do when an autoscaler replaces sick machines. The rollout succeeded on the rest.

**Cause.** `leaveFasterThanOthers` excused up to half of a last wave as a scale-in.

**Fix.** A host that leaves after it has asked for its permit stays in the count. See [the rule for the count](../count.md).

**Cost.** A scale-in of over 0.5% of the hosts that have switched costs a rollout, and a second one in the next try freezes the service.

**Test.** `rollout.TestHostsThatLeaveAfterTheirSwitchStayInTheCount`.
