# Cheaper fronts

## The problem

nginx served 137,000 requests a second directly, 45,000 behind the `tcp` front and 29,000 behind `http`. Only `inherit` was free, and
it needs a program that is written for it. The aims were a front for unchanged programs that costs 10% at most, and an `http` front
at half of HAProxy's speed. `BenchmarkThroughput` measures both, and [the measurements](measurements-at-0.2.0.md#fronts) has the present figures.

## Steering in the kernel

| Option | For | Against |
|---|---|---|
| An nftables redirect | It cost 8% in an earlier trial. | It turns on connection tracking for the host, whose table can fill. A program on 127.0.0.1 needs `route_localnet`. Rules meet the host's firewall. |
| `SO_REUSEPORT` with a selecting program | No cost for each packet. | The program must set the option, so it is not unchanged. |
| `sk_lookup` with a map of one socket | No cost for each packet, and the client's address is kept. The link dies with its file descriptor. | It needs root, Linux 5.9 and a copy of the program's socket, which `pidfd_getfd` gives. |

Only the third was built. Its main gain was not planned: the kernel removes a socket from the map when it closes, and connections then
reach the front's own socket. So holding clients through a crash or a stop-first pause needed no new code.

A map update cannot be undone unseen, as the router's switch can if its permit has run out. A deadline inside the BPF program would
do, but there was a simpler way: steering stops, the router switches as always, and steering starts again. Clients who come in between
are passed on by the proxy.

The proxy does not know the steered connections, so a drain asks `sock_diag` for them. It must also wait for those that are still in a
handshake or a backlog, which belong to no process yet.

A map cannot hold a Multipath TCP socket, and Go has listened with those by default since 1.24. The supervisor sets `GODEBUG` for that
reason, and any program that still cannot be steered to is proxied.

## The http front

The figures are the ratio to HAProxy on one core, from a machine with a load average of 30 to 200. Runs differ by about 0.07.

| Change, each on top of the last | Ratio |
|---|---|
| GETs are written and read on the request's own goroutine, not by `http.Transport` | 0.43 |
| A heap of 16 MB before collecting, in place of 4 | 0.41 |
| Other requests run before each write | 0.48 and 0.55 |
| They also run before the answer is read | 0.68, and later 0.54 and 0.47 |

The guess was that garbage and parsing were the cost. A profile showed 42% of the time in `write`, most likely spent waking the
receiver's idle core. An event loop such as HAProxy's writes many answers in a row, and so pays that less often. `runtime.Gosched` gives
goroutines the same order. fasthttp was not tried: it has no HTTP/2, which gRPC needs.

`httputil.ReverseProxy` hides the closing of a request's body from the transport. For a gRPC stream that the server ends while its client is
silent, the front must therefore close the body itself.
