# X144. A candidate on a narrower address keeps clients from a program that inherits

Closed by a refusal: [`apply` no longer accepts such a change](../what-a-program-sees.md) under `inherit`. It was found in the attack on [X99](X99-a-change-of-address-drops-waiting-clients.md).

## How it showed

A program with `front: inherit` serves on `:PORT`, and a candidate is started on `127.0.0.1:PORT`. A client of that address waits, and gets no answer if the candidate is stopped.

## Cause

The kernel prefers the narrower socket, which is opened at the candidate's start. With other fronts it passes its clients to the serving program. One that inherits can get them only from sockets with its very own address.

## What is left

Nothing was tried. The proxy could reach the program at another address of the host, but the program would then not see the client's own. The narrower socket could be bound to no interface until the switch,
as in [X111](X111-a-wider-address-resets-connecting-clients.md), but only root can undo that, and the candidate's checks come through it.
