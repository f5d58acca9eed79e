# A supervisor follows its agent's version

## The problem

No upgrade replaced a running supervisor, so a fix to the proxy waited for a reboot. After a rollback of the agent, a supervisor was asked to hand over, but stayed for as long as
any client kept a connection, and balancers keep theirs for ever. An idle client may be about to send, or not, and the host cannot tell. One visible reset is better than a faulty proxy for good.

## Options

| Option | Why not, or why |
|---|---|
| Hand over while the agent is on trial, so that its bake covers the supervisor | Every rollback would close connections twice, and a faulty supervisor could break programs that the old agent must then rescue. |
| The old supervisor lingers as a bare proxy beside its successor | No client would wait. But its connections would be unknown to the next switch, which would signal a program that still has clients, and a successor of the released version waits for it to exit. Not built. |
| Pass the connections themselves | The state of HTTP/2 and of half-read requests cannot be passed. |
| **One drain for the present clients, then up to 3 s in which new ones wait, then exit** | It is the hand-over that existed, with an end. |

Clients that have outlasted the drain are not waited for again, so a balancer's idle connections cost new clients no pause. A request that began during the drain, and lasts more than 3 s beyond
it, is cut. That is less than a switch allows, and is the price of not lingering.

The agent kills a supervisor that is still there two drains and 30 s after it was asked, if one healthy program runs under it and can be adopted. That covers a faulty supervisor, and those of 6f79f99f, which
never close a connection by themselves. Requests inside its proxy at that moment fail.

## Which are outdated

Versions do not tell: two builds can have one, and every installed agent has the same origin. A supervisor is outdated if its executable is another file than the agent's. So an upgrade by package is covered too.
Hosts draw their wave by lot. Nothing judges the first wave but the services' own health and an operator, who has three minutes. That is a known weakness.

A busy service may always have a program that drains, and would never have handed over. After one more drain, the successor now adopts those too, unless they have inherited a socket.

## On real processes

Four hosts were upgraded under about 70 requests a second each, with `drain: 5s`. Two had supervisors of 6f79f99f, and one of each pair had a client that stayed.
All four supervisors were replaced, 5 to 7 minutes after the upgrade, and the programs kept their process ids. None of 115,660 requests failed, and the slowest took 0.13 s.

## What a review found

The drain ended as soon as the clients *of its first moment* had left, which under ordinary traffic is at once. A request that had begun since then had only 3 s, even with `drain: 1h`.
The run above had no long requests, and so did not show it. A test with one slow upload did.

A pause that finds a request under way is now given up. The supervisor serves again, waits for its present clients, and makes another attempt. The gaps double from 3 s, so that pauses stay rare. Nothing is closed before one drain has passed.

A service that *always* has a request of over 3 s under way still loses some at the end. Two fixes are left to try:

| Option | Why not yet |
|---|---|
| Make the last pause half a drain long | No request would be cut. But one new stream would hold all new clients for 15 s by default, and for minutes with a long drain. |
| Let the waiting successor pass new clients to the serving program, while the old supervisor stays in charge for one more drain | No pause and no cut, and a switch meanwhile could simply end the wait. It needs a proxy that runs without a supervisor's state, and a successor that says it can do this. It is the one to build. |
