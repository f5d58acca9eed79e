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
  that was already open outlived it, for the command line too. They now close such connections.
- A reverted commit went on counting time in the queue, and hosts that had restarted and were healthy were called "Failing".
- Buttons moved as rollouts began and ended, which with a train is every few seconds. They now keep their places.
- A thaw's reason was not recorded.
- With 50 services, their list made every page three screens long. It now scrolls by itself.

**At 120,000 hosts.** There was one run of `swell --hosts 120000 --watchers 0`, with 50 services, and with the example provider and one
`dashboard serve` in its network. Chromium and 2,000 scripted watchers signed in, all with the same roles. Each watcher streamed the
largest service and repeated five of a page's reads every 5 s. The figures cover the minute in which every service was shipped and
the largest was then rolled out again. Other work kept the 32 cores' load average at about 220.

| What | Measured |
|---|---|
| The server | 0.55 cores and 650 MB, without TLS |
| Sent in status streams | 80 to 136 MB/s, or about 55 kB/s for each watcher |
| The longest silence on any stream | 1.1 s |
| Reads | 1,700 a second, none failed; the 99th percentile of each 10 s was 0.44 to 0.67 s |
| Drawing the page, with 3,000 racks | 14 to 81 ms |

Both rollouts succeeded, but `swell` missed its targets for how soon a goal reaches the hosts: 14 s for the last wave, against 1 s.
The machine was nearly full, and there was no run without the dashboard to compare with. Each event is a whole status, so sending only
what changed is the next saving.

`docs/dashboard.png` is a real fleet of separate processes, from `fleetwave dev`.

## A trial by a newcomer

Somebody who had read only the README, the guide and what they link to built a fleet of three hosts on loopback, connected the
example provider, and brought two teams on. One team shipped a release that passed its health check and answered all other requests
with a 500. Its member then used only the shared dashboard, in headless Chromium. Afterwards a second service got a commit that
crashes, and an agent, a store, a controller and the only builder were killed, to read the command line's answers.

The rollback worked at the first try. Links to a difference and to a log survived sign-in in a fresh browser. The other team's member
saw only their own service. Their direct calls for the first team's rollouts, commits, settings, build and log were refused, and so
was a copy of the rollback order. `fleetwave login` was not tried.

| Stumble | What changed |
|---|---|
| The guide led to the logs through *Restarts and failures by host*, which is absent when nothing crashes. The logs were found by searching for a host's name. | The title links to *Logs*. |
| After the rollback `status` said only to thaw. The next commit, whatever it was, would then have shipped the fault again. | `status`, the dialog and the guide say to merge a fix or a revert first. |
| `commits` called the withdrawn commit `built`. | It says `barred`, with the reason. |
| `hosts` said that a silent host "runs nothing", while it was answering requests. | It says "has not reported". |
| A freeze or a culprit hid the silent host from the state in `status`. `doctor` gave the host one word, `silent`. | `status` names the host, and `doctor` gives its address and what to check. |
| `dashboard serve --url http://127.0.0.1:7493` listened on port 7480. | It listens where an `http` URL points. |
| Progress lines of `where --wait` ran to 228 columns. | They are wrapped. |

These were left as they are:

- Without `rollout.traffic` the page is wholly green while every request fails. The guide now says so.
- A program that logs its health checks soon pushes its errors out of view, and the log's panel has no filter.
- At 100 columns `history` puts each outcome, and its heading, on a second line, and `commits` cuts subjects to 19 characters.
- `history` lists the newest first and `commits` lists it last. The help now says so.
- `where --wait` once said, for a moment, that a commit was built and that the train was waiting for it to be built.

## Five outages, read by a stranger

Somebody who had never seen the dashboard was given its first screen during five staged outages, and nothing else: every host of a service
down, a frozen store, an incident, a silent host that held up a rollout, and a frozen controller. They named all five, and were 80 to 95% sure.
They found "stop them all" and "mend what the error points to" vague, and those were reworded. They also missed the time at which each problem
began, and an explanation of "store". Those remain.
