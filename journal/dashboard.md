# The dashboard

`fleetwave dashboard` shows the fleet in a browser. This entry explains where it runs and how it stays small.

**Where it runs.** It must be behind the same roles as everything else, and a role is an Ed25519 client certificate,
which browsers do not present. Serving it from the controllers would need a second way to log in, and a second thing to
attack on the nodes that matter most. So `fleetwave dashboard` serves it on loopback and calls the fleet with the
operator's own identity. The price is that there is no shared URL.

Loopback is not private: other users of the machine can reach it, and so can any page in the browser. The package
comment of `internal/operator/web` lists the guards, and `TestOnlyAnInvitedBrowserGetsIn` tries each. One was not obvious:
cookies ignore ports, so any other local server would be sent the cookie. It is confined to a secret path.

**Size.** Racks are drawn on a canvas, and the rest is rebuilt and compared with the page, in about 15 lines and with no
framework. One update of 2,997 racks (119,880 hosts, scripted) took 10 and 13 ms in two runs of
`go test ./internal/operator/web -run Watching -v`. There are at most five a second. Elements for racks were not tried.
Status comes from a relay. Commits, history and troubled hosts come from the controllers, at most once a second for
each open tab that is visible.

**What looking at it changed.** The tests take `-screenshots DIR`, but a real fleet in the lab showed more:
- A status is stamped only when it changes, so a page opened during a bake would count down from the wrong time.
  `StatusResponse` now carries the fleet's time. (This one came from reading the code.)
- After a rollback the button still said "Roll back", and would have withdrawn the good build. It now names that build.
- The map jumped whenever the reason for a wait ran to two lines.
- Commits of the running rollout were also counted as queued.
- Two bugs in the product: see `upload.md`.

`docs/dashboard.png` is a real fleet of separate processes in the lab.
