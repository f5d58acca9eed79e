# What a program sees of its clients and its checks

Each of these made Fleetwave differ from a direct connection, with no word to anybody.

## A redirect passed the health check

Frameworks redirect plain HTTP to HTTPS before any handler runs, so a build that answered 500 to everything succeeded on 3 of 3 hosts.

| Option | Why not |
|---|---|
| Fail every 3xx. | `/` often leads to `/login`, which shows that the program works. |
| Follow redirects anywhere. | The check would reach the load balancer, and so another host's program. |
| Fail a redirect that cannot be followed, for every program. | An upgrade of the agent would make a running service unhealthy, and its program could never be restarted. |

Redirects are followed while they stay with the same host name, and only the program is ever dialled. Any other fails a candidate. For a release that has succeeded it is a check that could
not be made: the program serves, does not count as healthy, and `status` says why. The start order says which of the two it is.

`http.Client` follows the redirects, but over a transport of 25 lines. `http.Transport` fails a server that answers before it has read the request.

## The `http` front changed paths

If a path has one byte that Go would escape, `net/url` decodes all of it and encodes it again, so `/idp|42/a%2Fb` arrived as `/idp%7C42/a/b`. An opaque URL is sent as it is, but one that begins with two
slashes gets a scheme. So such a path is always sent as `http://` and the path. The HTTP/2 transport removes that itself, and for HTTP/1 a writer does. Other paths take the same way as before, and cost one comparison.

Escaping only the odd bytes would have kept `%2F`, but signatures over a path would still have broken. A path with a stray `%` is still answered with 400, by Go's server, before the front sees it.

## Every client came from 127.0.0.1

A remote client got a page that the program gives only to localhost.

| Option | Why not |
|---|---|
| 127.0.0.2 | Most programs ask whether an address is loopback. |
| The client's own address, with `IP_TRANSPARENT` | The answers need routing rules for the whole host. |
| A made-up range for all | It needs root, and changes the routes of every host. |
| **The address that the client reached** | Chosen. |

Three things followed that the first sketch lacked:

- Kept connections to the program are pooled by that address. Otherwise a remote client gets the one that a local client has left.
- One address has 28,000 ports, and loopback had spread over 254 addresses. The host's other addresses come next, and then 240.70.87.0/24, for which a root supervisor adds a local route when it is first needed. That also serves a host without IPv4.
  Without root such a client waits, and is turned away.
- A client that outlasts a change to `inherit` was passed on from loopback by other code.

Trust in the host's own address or network is still open to every client.

## `inherit` quietly did less

Without root or Linux 5.14 it went through the `tcp` front, and hid the clients' addresses ([W18](bugs/W18-inherit-accepts-after-rollback.md)). Such a host now refuses the start. A change of `listen` between one address and all
of them held or reset clients ([X144](bugs/X144-a-narrower-candidate-holds-clients.md), [X111](bugs/X111-a-wider-address-resets-connecting-clients.md)), since the kernel moves clients only between sockets of the very same address. `apply` refuses it.

## What a review found

The comment said that no network uses 240.70.87.0/24. The internet does not, but some private networks use 240.0.0.0/4, and a local route would cut the host off from those neighbours. A host with any route or address
within that range now adds none, and the client waits. A network that is reached only by the default route cannot be seen. The route is not removed, since all of a host's supervisors share it and connections use it. It goes at a reboot, and
the kernel drops packets from outside that claim a local source.

Redirects were read for loops, other ports, other schemes and a missing `Location`. None passes. A redirect that needs a cookie fails a candidate, with its message.
