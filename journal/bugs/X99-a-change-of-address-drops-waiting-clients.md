# X99. A change of `run.listen` drops the clients that are connected to the old `http` front

Open. It was found in the attack on [X-spelling](X-spelling-two-fronts-on-one-address.md), and shows without that fix too.

## How it showed

Under load, 6 of 15 switches from the `http` front to another spelling of its address each lost one request. A client that connects before such a switch, and sends its request after it, got no answer in 20 runs of 20.
With one spelling it is answered.

## Cause

By reading: each spelling has a front, and the switch closes the old one. That shuts its HTTP server down, which finishes the requests under way and hangs up on any that it reads later.
The same must happen in a move to an address that overlaps the old one, where the client is still welcome.

## What is left

No fix has been tried. A closed front could go on answering its open connections for the time of a drain, with `Connection: close`, and shut its server down only then.

`knownbugs/run X99` shows it.
