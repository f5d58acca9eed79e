# F4. With one controller and the stores gone, a majority ended no rollout in time, and rolled nothing back

Partly fixed: such a rollback is now carried out, but its command exits with 5 (unknown) until it is durable. See the last section.

## How it showed

With one controller of three down, the stores were cut off. (a) A success was not shown. (b) A withdrawal was committed, and no host
was told. One host started the withdrawn build again while it was connected to the leader. (c) Six seconds later a rollback was
refused, and the bad build served until the deadline.

## Cause

Nothing reached a host until it was durable, and a leader whose log was stuck refused every order.

## Fix

(a) is [C8](C1-C8-an-ending-changed-or-came-late.md). A leader that is stuck now takes `rollback` and `abort`. It publishes a goal that came
from a rollback, and gives hosts their turns to follow one, without waiting for durability. If that entry is lost, the hosts merely
switch again. People are still shown no withdrawal that is not durable.

## Cost

By reasoning: nothing while entries become durable. The goal goes out once the log has been stuck for 3 s. A service's record has one more field.

## Tests

`rollout/stuck_test.go`.

## What is left

The order is not confirmed. Call the controllers A, B and C. A, the stores, and C with a new disk restart during a rollout, while B is down.

1. Before that, B and C reached no store, and took a rollback of the rollout.
2. Before that, nobody ordered anything.

The restarted side sees the same in both. If the rollback had been confirmed, it would have to end the rollout, bar its build and freeze
its service in both. We considered that, and rejected it: every such restart would then cost each running rollout its sound build, and
`scenarios/controller-disks.yaml` requires that a rollout succeeds through a power cut of a bare majority.

If such a rollback is still not durable at the deadline, it is shown then, as one at the deadline: see [X1](X1-a-shown-rollback-changed-its-cause.md).

## Attacked

The two histories were read. They prove that the order cannot be confirmed. They did not prove that the cause must change, and that is now mended (X1).
One silent store still keeps a bare majority from restarting after a reboot, which is [X2](X2-a-silent-store-kept-the-others-from-vouching.md).
