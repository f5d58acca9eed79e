# The lab on separate machines

One computer cannot show what many kernels, disks and clocks do. The lab had to run on separate machines, start nothing
remotely, and still end in one history that the checker can judge. The figures are in [SCALE.md](../docs/SCALE.md).

## One address for a rack

A machine has one address, and each of its 16 hosts needs a limit of its own, both ways. Only the last of these was built.

- Hosts on ports of the machine's address. What comes back to a connection that a host opened cannot be told by its port.
- Namespaces with NAT, or a kernel tunnel. They need modules, and rules in a machine that is not ours.
- Namespaces as on one machine, with the lab carrying packets between machines in UDP. It already carried them between
  regions. The links, limits and counters are the same code, and an address says which machine it is on.

The links between regions are left to the operator. The lab could limit them on one machine of each region, but a power
cut there would then cut the region off too.

## One clock

Wall clocks would have been simplest, but setting them wrong is one of the faults. So the driver asks each share for its
boot clock once a second. The quickest question and the quickest answer need not be of one exchange, so full queues do no
harm. With 80 ms between regions the bound was 39 or 40 ms in all four runs. Each start of a share has its own offset.

## Tokens

They were meant to be prepared as files. But a token is an entry in the log, and there is no log until the controllers
run. So each share has the admin's credential and asks for its own. Keys are prepared, because a name can enrol again
only with its old key or a token of its own, and only 10,000 tokens may be in force.

## Wrong guesses

- That one core would do for 16 hosts at 20 Mbit/s. With nothing moving but the lab's clients, 176 new connections a
  second, it was about 40% busy, and a transfer filled it. The timed runs have three.
- A share that resumed claimed a good answer at the moment that its client started. The failures after that had no excuse,
  and the first test run reported three. It claims none now.
- The verdict's time was counted back from when the driver heard the ending. In the second fault run a split kept that
  news from it, and `rollback_s` came out as 0 with 26 hosts exposed. It is now also counted forward from the rollout's
  start. That has not been run on separate machines.

## What was seen

No promise broke, and no bug in the product was found. Two things cost time, and are not mended:

- After a power cut a host verifies all the builds that it keeps at once. In the one log that I followed, with 16 hosts on
  one core, its three builds were all done after 9.2 s, and only then did it start the one that it needed.
- On a full core, 102 starts were given up because the permit ran out first, and were tried again.

## What was not measured

Only 16 machines. 48 more were refused twice, and 16 more once. The plan and its addresses are tested for 1,000 machines,
but no share has had more than 15 others to talk to. The simulator expects time over floor to grow by 14.6% from 16 to 252.
I have not found why it grows.
