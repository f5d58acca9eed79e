# Draining a program

After a switch, the old program *drains*: it has a set time (`run.drain`) to finish its requests before it is killed.

## Is freezing an idle program worth its code?

A program that inherits the socket and ignores its stop signal accepts clients until it is killed. After the drain, the
supervisor therefore freezes it, looks whether it holds a client's connection, and either kills it or lets it go on and
looks again (`freezeWhenIdle` in `supervisor/drain.go`). The evidence for this was one failed request in a fault test,
so we measured it before deciding whether to keep it.

Real processes made 15 switches between programs that ignore SIGTERM, with a drain of 100 ms. The clients sent POSTs
without pause, each on a new connection. There was one run of each case.

| Clients | With the freeze | Without |
|---|---|---|
| 2 | 0 failed, 4,487 answered | 7 failed, 2,353 answered |
| 8 | 0 failed, 28,299 answered | 38 failed, 8,306 answered |

Without it such a switch loses about 1.5 requests, which P3 forbids, so it stays. It now shares its search of open
sockets with the check that a program holds its own port. It cannot help clients that keep their connections open.

## Two timeouts that ran at different speeds

`TestNoRequestFailsWhenTheKindOfFrontChanges` once lost two requests, at a load average of 250. We first suspected the
handover of the socket between kinds of front, and found nothing there that the test could reach.

The drain had one timeout for its whole length and another, running beside it, for the first half. Each leaves out time
in which the supervisor could not run, by repeating a tenth that ends over half its length late. The tenths of the half
are shorter, so a starved supervisor could repeat those and count the others. Both then ended together, and the program
was killed just after its signal, with its kept-alive clients' requests.

The program's time now starts at the signal. `TestASupervisorThatIsStarvedDuringADrainStillGivesTheProgramTimeToExit`
starves a supervisor in this way, and fails on the old code. The original failure left no trace of its cause, so this is
the likely explanation and not a proven one: a program that is itself starved for half its drain would look the same.

The same reading found two narrow races in the http front, neither of which has been seen to happen. It kept idle
connections to an inherited socket, where they could belong to a program about to exit. And the transport's last read of
a request's body could come after the server had closed it, which would cut a long response short. Both are fixed.
