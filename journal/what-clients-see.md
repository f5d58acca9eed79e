# What clients see through a host

## A stale page after a rollback (K19)

A host that never had the bad build's files could not renew the times of those that differ. Its file server told a client with the bad page that nothing had changed.

| Option | Why not, or why |
|---|---|
| Give all files the time of their release's latest assignment | Every release would make every client fetch every file again. |
| Count releases in the goal, and renew all times on a host that has missed one | It needs a new field, and misses canaries, whose builds other hosts never see. |
| **Renew all times when the goal lists a new bar of a build that this host has not had** | Goals have the recent bars already. Hosts that had the build still renew only what differs. |

[That was once rejected](bugs/K19-a-host-that-never-ran-the-bad-build.md) for its cost. Clients of such a host fetch each file once more, which is better than a wrong page.
A build that is rolled back without a bar, as at a deadline, renews nothing on a host that never had it.

## `Expect: 100-continue` (PR30)

The front read the body at once, which makes Go's server tell the client to send it. It now waits for the program's first answer, and for one second at most, as curl does.
A program that ignores the header therefore gets the body a second later, even from a client that did not wait.

## Remote clients that seem local (K35, M13)

An agent that cannot add a route passes remote clients on from the host's own address. Refusing those clients would stop services at an upgrade, so it is the agent that refuses to start.
`--trust-programs` accepts this too, so that there is one flag for all that a host cannot keep apart. An agent without root has needed that flag before, so such hosts run on, and `doctor` now names the risk.

## Three that stay limits

Each was looked at once more for a key or an order that would remove it. Nothing was built.

| Limit | Why neither helps |
|---|---|
| A host that hears nothing starts its last good build, though that may have been withdrawn (M12). One with a round trip of over 10 s misses rollbacks (K27, M38). | No order reaches it. A key that kept it down would turn every outage of the relays during a reboot into an outage of the service. |
| A request that outlasts its drain is cut (HO74, M17). | `run.drain` is that key already. |
| A program that binds its own port refuses clients during a switch (M41). | `listen` is that key already. |
