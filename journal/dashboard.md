# The dashboard

`fleetwave dashboard` shows the fleet in a browser. This entry explains where it runs and how it stays small.

**Where it runs.** It must be behind the same roles as everything else, and a role is an Ed25519 client certificate,
which browsers do not present. At first there was only `fleetwave dashboard`, which serves on loopback and calls the fleet with the
operator's own identity. That gives no link to share, so `dashboard serve` was added once people could sign in. Three designs were
weighed, on paper:

| Design | Why or why not |
|---|---|
| The controllers serve it | It puts browsers, and 2,000 watchers, on the nodes that matter most. |
| A server with an admin's key, which checks roles itself | Every rule of access would exist twice, and its key would be worth as much as the fleet. |
| **A server with no key, which holds each person's short-lived identity** | The fleet enforces the roles, and the audit record names the person. Sessions are in memory, so a load balancer must keep a browser on one instance. |

**Sharing without a key.** A stream for each watcher would be simplest, but each status of 3,000 racks would then be encoded 2,000
times, and each page's reads would reach the leader. Instead, sessions that may view exactly the same services form an *audience*,
whose streams and reads are made once, with the certificate that expires last. The fleet still filters what an audience gets. An
audience's key includes the count of sign-outs, or an ended session could ride on a new one. Each event is compressed once, as
deflate blocks that refer to nothing earlier, so the same bytes can be appended to every browser's gzip stream.

**Links** are in the query and not in the fragment, which the server never sees and so could not carry through the provider's forms.

Loopback is not private: other users of the machine can reach it, and so can any page in the browser. The package
comment of `internal/operator/web` lists the guards, and `TestOnlyAnInvitedBrowserGetsIn` tries each. One was not obvious:
cookies ignore ports, so any other local server would be sent the cookie. It is confined to a secret path.

**Size.** Racks are drawn on a canvas, and the rest is rebuilt and compared with the page, in about 15 lines and with no
framework. One update of 2,997 racks (119,880 hosts, scripted) took 10 and 13 ms in two runs of
`go test ./internal/operator/web -run Watching -v`. There are at most five a second. Elements for racks were not tried.
Status comes from a relay. Commits, history and troubled hosts come from the controllers, at most once a second for
each audience and service.

**What looking at it changed.** The tests take `-screenshots DIR`, but a real fleet in the lab showed more:
- A status is stamped only when it changes, so a page opened during a bake would count down from the wrong time.
  `StatusResponse` now carries the fleet's time. (This one came from reading the code.)
- After a rollback the button still said "Roll back", and would have withdrawn the good build. It now names that build.
- The map jumped whenever the reason for a wait ran to two lines.
- Commits of the running rollout were also counted as queued.
- Two bugs in the product: see `upload.md`.

Later, with a real provider:
- A page stayed live after its reader's roles had been taken away. Nodes checked a session only when a call began, so a stream
  that was already open outlived it, for the command line too. They now cancel such calls.
- A reverted commit went on counting time in the queue, and hosts that had restarted and were healthy were called "Failing".
- Buttons moved as rollouts began and ended, which with a train is every few seconds. They now keep their places.
- A thaw's reason was not recorded.

`docs/dashboard.png` is a real fleet of separate processes, from `fleetwave dev`.
