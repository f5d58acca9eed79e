# The exact rules in version 0.2.0

The manual says what a user needs to know of these rules. This is their full text, with every threshold, as it stood at that version.

## Who is blamed

Fleetwave retreats at once, and accuses only after a trial. That a commit fails now, where its parent passed earlier, proves nothing:
a database or a package mirror may have gone down in between. So it only makes the commit a *suspect*, whose build goes no further.

In its *trial*, the suspect and its parent are started afresh at the same time, on canaries in the region that failed, and then again
with the hosts swapped. The parent serves a whole bake in the second round. Meanwhile one builder makes both again, and only a trial of that pair
can convict, because an old build may differ in more than the commit. The suspect is then built once more, and must fail in that build too, in case a mirror healed between the two. With [your own CI](../docs/BRANCHES.md#builds-from-your-own-ci) there is no such pair, so the published builds are compared.

A round counts only if the parent was running when the suspect failed. If it keeps being too late for that, it is started first, and if it is slow to become ready, so much sooner that the two are ready together.

If the suspect failed to build, the two are built side by side, twice, or in turn on a builder with `--jobs 1`. One that fails beside a success is repeated alone.

| The suspect | Its parent | Then |
|---|---|---|
| fails both times | outlasts it both times | The suspect is a *culprit*. It is named, its build is barred, and it is reverted if the service says so. |
| passes both times | | It is cleared, and ships. |
| fails | fails too, and had passed there | There is an *incident*, and nobody is blamed. |
| fails | fails too in its new build, but not in its old one | There is an incident: a mirror, a builder or `source.build` spoils builds. The pair is made again and again, until a new build does well. |
| fails | fails too, and had never passed there | The parent becomes the suspect. |

It is an incident too if, with `traffic: judge`, a run on canaries fails about half of its requests or more, and the stable build fails too many for a verdict.

During an incident the train waits, and no healthy program is stopped. Fleetwave keeps trying the stable build and the waiting commits, on
canaries or else on one host. A frozen service tries only its stable build. The first fresh pass where it failed ends the incident, and what failed meanwhile is tried again. `ship`, new
settings and new secrets still roll out, since they may be the cure, and their first wave takes the hosts that are down. If only a later stage
is affected, the earlier ones go on, and that stage tries each new release once in the same way. `status`, the dashboard, a webhook and an alert all show it.

Broken canaries look like an outage. So after 30 s one counted host tries the stable build beside them. If it passes while they go on failing, the incident ends, and the train
goes on without them until they work again. With `stop-first` that try stops a healthy program, so it comes only after ten minutes.

**A trial of a program needs two [canaries](#rolloutcanary).** A build that fails in a wave is [rolled back and barred](#when-a-build-is-barred),
and a barred build is never started again. So its commit is only named as the likely culprit, and a person reverts it.

## Reverting a culprit

Every later commit contains a culprit's fault, so nothing ships until that is gone. With `on_culprit: revert`, a builder removes it as
soon as its trial has ended:

- It pushes one ordinary commit on top of the branch, without force. If somebody else pushes first, it starts again from their
  commit. A merge is reverted as a whole. Builders need git 2.38 or later for this.
- Later commits that conflict with the revert are reverted too. The message has git's usual `This reverts commit SHA.` line for
  each, gives the evidence, and lists every commit that it takes out, those inside a merge included, with the authors, **who must land
  those commits again**. So do `where` and the [webhook](../docs/SERVICE-FILE.md) `commit.reverted`, for the newest 50 commits of each merge. Only the
  message names the co-authors of a squashed commit. `where` and `commits` show them all as `reverted`.
- If the repository cannot be reached, builders keep trying for as long as the revert is wanted. `where`, `status` and `doctor` say why they fail.
- A person's revert counts only if it leaves nothing of the change under `paths`, whatever its message says.
- If somebody has already undone the change without saying so in git's words, the revert is an empty commit.
- The later commits do not wait for all this. During the trial they are [built without the suspect](#commits-that-fleetwave-makes-to-build)
  and tried on the canaries, and those builds may ship as soon as the revert is on the branch. That begins once one of them has failed too.
  The newest commit is always tried as it is, since it may be the fix. One that fails without the suspect has its own trial at once,
  and is named only after the revert.

The author is `Fleetwave <fleetwave@localhost>`, unless `GIT_AUTHOR_NAME` and its like are set for the builder. A culprit is
reverted once at most. It is not reverted if a person's revert is on the branch, if a later commit has already passed, or while
the service is frozen. It waits until the branch, as it was at the conviction or at a later thaw, has failed as it is, and so have the three commits
before that and any that conflict with the revert. So a fix that was merged during the trial is noticed. That wait ends after `source.timeout` and four bakes. Of the commits that come later, it waits for one that conflicts with it, is a possible fix, or is the only untried one.
These commits are tried on any canaries. One that passes outside the regions in which the culprit failed is tried there too, and the revert waits for that.

The newest four commits before the conviction that touch a file of the culprit, or have its id in their message, are *possible fixes*, and so is the newest commit if at most eight have followed the culprit.
So are the first four after the conviction that touch such a file, and the first four that have its id.
Each is tried as it is. If it fails, the revert waits until the commits before it have passed without the culprit. If one of those is convicted instead, the possible fix is
tried without that one, and if it then passes, only that second culprit is reverted. If it does not, a third is looked for in the same way, but no fourth.
One outage must not hide a possible fix, so on canaries it has to fail twice, and another program has to do well there in between. If none has, the stable release is run.
One that neither touches nor names the culprit gets that second run only while it is the newest commit.

In these cases Fleetwave waits for a person's fix instead. `where`, `status` and the webhook `commit.revert_refused` say why.

| Reason | What to do |
|---|---|
| The commit can have no trial: it failed in a wave, it has the very bytes of an earlier culprit, its parent can no longer be built, or fewer than two canaries work. | Revert it yourself, and give the service canaries. |
| The repository refuses the push, or the credential is missing. Every builder tries. | If the branch is protected, use `propose`. Otherwise correct `push_credential`. Then `fleetwave rebuild COMMIT`, or any change to `source`, tries again. |
| Builds could read `push_credential`. | Run builders as root with `--build-user`, and give the file to root with the mode `0600`. |
| The revert would change a file outside `paths`, or one that `paths` excludes, whether for the culprit or for a commit that conflicts. Another team's service would ship that. | Merge a fix, or agree on a revert with the owners of those files. |
| `max_reverts_per_hour` has been reached. | Find out why so many commits are bad. `fleetwave rebuild COMMIT` tries again. |
| The culprit was merged before the thaw that followed a rollback or an `abort`. It may be the fix, and to revert it would bring the fault back. | Merge a fix. |
| The culprit is the revert of another, conflicts with such a revert, or is the first commit that Fleetwave saw. | Merge a fix. |

## Proposing a revert

`on_culprit: propose` is for a protected branch. The revert is made [as above](#reverting-a-culprit), but a builder pushes it to a new branch under
`fleetwave/`, and the leader opens one pull request for it, with the evidence and the authors' names. `where` and `status` give its address. Until it or
a fix is merged, no later commit ships.

| If | Then |
|---|---|
| it is merged, in any way | That commit counts as the culprit's revert, even if a squash has lost the message. Fleetwave deletes its branch. |
| a later commit conflicts with it | A builder replaces the revert with one that takes that commit out too, in the same pull request. |
| a fix passes, somebody else reverts the culprit, or `unbar` or `rebuild` sets the evidence aside | Fleetwave closes it, and says why. |
| somebody closes it | The culprit ships with its fix. You can still reopen and merge it. `fleetwave rebuild COMMIT` has it built and proposed afresh. |
| somebody adds commits to it, or amends it | That work stays, and Fleetwave no longer asks for it to be merged. If it comes to conflict, `where` and `status` ask a person to resolve that. If Fleetwave closes it, the branch is kept. |
| the service is frozen | Fleetwave neither opens it nor asks for the merge. A merge that it has asked for already still happens. |

`auto_merge` overrides nothing: the forge waits for the checks and approvals that the branch requires, and for no others. To stop it, close the pull request.
GitHub must have auto-merge allowed for the repository. In GitLab, the project's settings choose between `merge` and `rebase`.

## Commits that Fleetwave makes to build

To build a commit without an earlier one, a builder makes a child of it in which that change is undone. Every builder makes the same
child, and the build command finds its id in `HEAD` and in `FLEETWAVE_COMMIT`. A command that downloads a finished artifact by that id
finds none, and must then fail. It must not fall back on the artifact of another commit.

With `on_culprit: revert` or `propose`, the child is pushed as `refs/fleetwave/DAY/ID`, so that anybody can fetch the source of its build. Builders
remove those refs after 30 days. If Fleetwave may not push there, the commit is built all the same, but that build never ships.

## How a program is contained

**Nothing that a program starts outlives it.** The stop signal goes to all of its processes, whichever session they are in,
and those that are left after `drain` are killed. So are those that are left when its first process exits; if that exits
with status 0, the program is reported as having gone into the background. A program counts as stopped only when all of its
processes are gone. The same holds for each run of a health command.

A program that is stopped before it is ready, or that runs out of `start_timeout`, gets its signal and its `drain` too. It gets no client meanwhile, except on a fixed port.

**A program cannot write to its build**, even as root: it sees the folder through a read-only mount. Keep data, caches and
temporary files elsewhere. Python needs no setting for this, but it compiles again at each start whatever has no current
`.pyc` in the build. The mount is in a namespace of the program's own, so what the program mounts is not seen by the host.

Both work best under an agent that runs as root, as the packaged one does. `fleetwave doctor` says what a host lacks, and so
does the agent's log.

| The host has | Then |
|---|---|
| cgroup v2 and Linux 5.7, or the `pids` controller of cgroup v1 | Each program gets a cgroup, under the agent's own. An agent that is not root needs `Delegate=yes` in its systemd unit. |
| no cgroup that the agent may write to | The supervisor, which is the process that runs a service's programs, tracks processes by their parents alone. It recognises an orphan by its limit on file locks (`ulimit -x`), which Linux ignores and which the supervisor sets to a different number for each program. An orphan that has reset that limit may live until the service's last program stops, or for good if the supervisor is killed. |
| no mount namespaces, because the agent is not root or lacks `CAP_SYS_ADMIN` | The build's files lose their write permission, and programs get `PYTHONDONTWRITEBYTECODE=1`. A program of the agent's own user can still add, replace and delete files, and root is not held back at all. |

A process that a daemon starts on the program's behalf, as with `docker run` or `systemd-run`, is not the program's, and is
not stopped. One that `runc` starts is.

## Changing the settings

The `run` section is the service's *settings*. Each `apply` that alters it is a *change*, and so is each new version of a secret that it
uses. `plan` shows how a file differs from what hosts run. [examples/settings](../examples/settings) has an example.
Settings travel in the hosts' goal, so `apply` refuses very large ones: over 1 MB for a plain service, and over about 50 KB at the least, with 16 stages.

1. **A change rolls out by itself,** on the stable build, with the service's waves, bakes and verdicts. It starts after 3 s, so that
   several changes make one rollout, and it goes ahead of waiting commits. `fleetwave watch SERVICE --revision N` follows it.
2. **A held change goes out with the next build.** Use `apply --hold` for settings that the running build cannot work with.
   A commit with the running build's bytes does not take it along.
3. **Every new build gets the changes that are waiting,** on the canaries too.
4. **A failure lands on what made the difference:** on the build if that was new, and otherwise on the change. Changes that fail
   together are tried again one by one. An operator's `rollback` or `abort` rejects all that the rollout brought. A change whose rollout only
   stalled, ran out of time or met an incident is tried again after a pause, in which a commit may take it along.
   So does a commit whose pass has ended an incident, since it may be the cure.
5. **A rejected change stays out until somebody makes it again,** and takes no other change with it. `status` lists it. A file that was
   applied meanwhile counts as the same change if it has all that failed, or any of what an operator rolled back.

If bad settings have got a sound build barred, correct the file and apply it with `--retry`.

## Bounding how many hosts switch at once

With `max_unavailable: {total: 10%, per_rack: 1}`, the hosts of each wave take turns. A share is rounded down, but is at least one
host. A host is switching from when it is given its turn until it reports that it is healthy, so one that falls silent meanwhile
keeps its place until it returns or is excluded. Allow for the turns in `deadline`. After one failure only a second host follows,
until that has shown whether the build is bad.

A rollback takes turns too. A host that is waiting goes on serving the bad build, but never starts it again.

- A host on which the build is not healthy, or fails while it waits, goes back at once.
- **The bound yields to `rollback_deadline`.** Hosts go back at least at the even pace that ends `drain` plus `start_timeout`
  before the deadline, or halfway to it if that is later. Each host also keeps that time itself.
- The next rollout opens its first wave when the rollback has finished.

The bound does not cover a service's first rollout, canaries, or hosts that return or join after the turns are over.

## Hosts that are gone

In a service of under 200 hosts, one lost machine blocks every rollout until somebody excludes it. With
`ignore_silent: {after: 10m, max: 5%}`, the service stops counting it instead. `fleetwave audit` records that, and each success
names those hosts and gives the share with them counted. A host counts again as soon as it reports, and follows the goal. One
that falls silent after it was told to run a build stays in that rollout's count, since the build may be the cause. A change of
leader restarts the wait for hosts that are not ignored yet.

A machine can also [leave for good](../docs/RUNBOOK.md) as it shuts down.

## When a build is barred

A build *fails* on a host when it crashes, fails its check, or never gets ready. The
host restarts it, and after three quick failures *gives up* and returns to the stable build. Every failure is counted:
`fleetwave status` shows on how many hosts, and `fleetwave hosts` how often and why. A host that gives up also reports whether the
stable build can still be started. If that never stopped serving, it starts a second program for a moment, which gets no traffic.

If all those failures came in a row, a short outage could explain them. So once the stable build has started, the host takes a *second look*: 3 s
after the last failure it starts the build once more. If the build never had the traffic and now gets ready, the rollout simply goes on. Traffic
never returns to a build that has lost it. That is only watched, for twice as long as it had run and at least 10 s. It cannot be
under `stop-first`, or with `front: inherit` under a supervisor of version 0.1.0. There the host cannot tell, as if the build had done well.

A host is an *accuser* of the build if three things hold: the build has failed there twice with a sound start in between, the host has since
started either build with success, and the stable build does not keep failing there too. With at least two accusers, the build is
rolled back and barred if either of these is true:

- the accusers are more than one in twenty of the hosts that were told to run it;
- more of them have given up than the 0.5% that a success may lack.

A service of one host needs only that accuser. These rules also apply:

- **A bar needs proof.** Accusers prove their failures to the leader, and so do hosts whose traffic has gone worse. Hosts that fall silent count only if two relays
  have each lost one. A verdict that has no such proof within 5 s ends the rollout as `stalled`. In a retry, a host whose traffic is worse, and which is
  the wave's only one in its region, first gets a second beside it.
- **The rollout waits for second looks** that could bring a verdict. A program that was restarted must first run for as long as the one
  that failed, or for five minutes.
- **A host that cannot tell says so,** and is then neither an accuser nor a sign of an incident. That is one that cannot start the stable build
  for a reason of its own, such as a full disk, or on which the build did well while it was only watched. The rollout then ends as `stalled`.
  But a fault may show only under traffic. So if the stage's last rollout has stalled in the same way, and not for one host of several, with this build or with commits that it carries too,
  a host on which the build did well only without traffic is an accuser.
- **If the stable build is failing too, nothing is barred.** The rollout is rolled back all the same, and there is an
  [incident](#who-is-blamed). Hosts show that by failing to start the stable build, or by failing on it while they wait for their wave.
- **Before a stage's first success there is no stable build to compare with.** Failures then roll the build back, and end the rollout as `stalled`. The train tries again after 5 s, and
  then every five minutes. They bar a build only in a rollout of the same release, or the same commits and settings, that begins five minutes or more after the first such ending.
- **A host takes the blame only twice.** A failure is put down to the host if the build's files turn out to be damaged,
  its port was taken, its supervisor was killed, or the host is out of disk or threads. That is accepted twice, and again only after five minutes
  of healthy serving. A program that could not be started at all, for want of its user or its `listen` address, never
  counts against the build. Nor does one that was refused a thread because others had left it under half of a `pids.max`, or under 100.
- **A host that goes down while the build runs** has a failure too, unless `fleetwave drain` came first, as it does in an orderly reboot. The first is put down
  to the host. The second makes it an accuser if another host has gone down twice too, or if it is the only host. The third makes it give up, and an accuser in any case.
- **A failure starts the bake again** in an early wave of under 20 hosts. A larger one allows one failure for every 20
  hosts. So do 3 s with too few healthy hosts, as when one dies. In the last wave each host must bake without a failure of its own.
- **One failure among a few hosts brings in a second host,** from the same region if there is one. The rollout goes no
  further until that host has run the build for as long as the first did. So with a first wave of one host, a bad build
  reaches two, and is caught once it has failed on one and then on the other.
- **A rollout that hosts cannot run ends early.** If one host gives up in a service of under 200, no success is
  possible, and the rollout ends as soon as the second host has had its turn. Otherwise it ends when some hosts have
  given up or keep failing, and it has come no nearer to success for a minute plus `start_timeout`. That time starts again
  when the first and the second host fail, and when they give up, so that a verdict can still come. Second looks that could bring one put it off by up to three `start_timeout`s. The build is then
  barred only if the accusers that gave up are more than half of the number of hosts that a success may lack. If not,
  the cause is `stalled`: repair or exclude the hosts that the ending names, and ship it again. The train does so by
  itself after a minute and then every five, or at once with a newer commit. Silent hosts alone never end a rollout before its deadline.

## rollout.traffic

    rollout: {waves: [25, 50, 100], bake: 30s, traffic: judge}

This catches the build that passes its health check and still hurts, and needs no other system. It does need the `http` front,
which counts each request. A request has *failed* if the answer is a 5xx, a gRPC status that blames the server, or none. It is
*slow* if its answer began about 1.5 times later than all but a tenth of that host's used to, and after more than a millisecond.
A client's mistakes are not counted. The front answers a malformed request with a 400, leaves out the time that it waits for a
request's body, and does not hold it against a program that it hangs up on an oversized request or an unknown protocol.

Most programs fail some odd request, which a stranger could send to the new hosts alone. So once a host has served 50 requests, a later build's failure counts only if the method,
the URL and the names of the headers are like those that the host has answered with a status below 400. The front learns which parts of a URL vary, as ids do. A new endpoint is therefore judged only once it has worked on that host,
or a redirect has pointed to it.

Each host is measured against its own last minutes on a good build, so slow hosts and busy hosts mislead nobody. On a canary
those may be minutes on an earlier commit that did no harm there. Each wave and
canary run is then compared with the hosts that run the stable build at the same time, in the whole fleet and in each region.
For a canary run, hosts on the build that is being rolled out count too. In
the last wave those are the idle canaries, and if there are none only the past is left. The verdict can change at any moment:

| Verdict | Means | Then |
|---|---|---|
| bad | For some seconds, more of the new hosts have been worse than chance or the old hosts explain, which takes at least two. Or most of them plainly fail. | The build is rolled back and barred, or its canary run fails. |
| good | The new hosts do as well as before. | The wave ends with its bake. |
| undecided | There are too few requests so far, or the old hosts have become worse too. | The bake goes on for another bake or 15 s, whichever is longer, and then the rollout does. `promote` ends that wait. |

A host counts as worse when its share of failed requests has about doubled and risen by a percentage point, or its share of slow
ones has doubled and risen by four. Hosts plainly fail when they fail over a tenth of their requests, and half as many again as the old
hosts do. That needs no past, and one host is enough if it fails about half. `fleetwave status` shows the verdict with its evidence, and `fleetwave show` that of each wave.

Without a control, an outage looks just like a bad build. So such a verdict rolls the build back, but ends the rollout as `stalled`, and bars
nothing. The train tries again after 5 s. If `waves` has one entry, that rollout first takes half of the hosts, so that the others are its control,
provided that the deadline has room for three bakes. A second verdict without a control does bar the build, unless the control of the earlier waves had become worse too.
The build may have caused that, so later rollouts first watch the stable build alone, for the warm-up and 15 s, or longer until it has served 50 requests. If that does well, the verdict bars.
Where the deadline leaves no room for a control, a verdict bars once the first is five minutes old.

In a trial each side is measured against its hosts' own pasts, and the suspect is convicted only if it does worse while its parent does not.
Slow requests fail a side only if they last for three reports. They do not count against the parent of a suspect that crashes or fails its requests.

Instead of one word, `traffic` can have these keys:

| Key | Default | Meaning |
|---|---|---|
| `mode` | `judge` | With `observe`, no verdict rolls anything back or makes anything wait. |
| `warm_up` | a fifth of `bake`, from 1 s to a minute | How long after its switch a host's requests are left out. It must be shorter than `bake`. |

## rollout.canary

```yaml
rollout:
  bake: 40s
  canary:
    hosts: {canary: "yes"}
    group_size: 18
```

The canaries are those of the service's hosts that have these labels. They are out of the count, and a success names them and gives
its share with them counted. They are dealt into at most 64 groups (fewer if the `run` section is very large), each spread over as many regions as it can be. Two hosts of each
region make a good group. There should be enough groups for the commits that are merged during one bake and one start-up.

- **Each commit's build runs on a free group for one bake,** and the train takes only builds that passed. A free group runs the stable
  build. Commits with the same bytes share one run, but new settings need a new one. If groups, builders or stores are short,
  the suspects of a failure go first, and then the newest commits.
- **A run is judged as a wave is:** by crashes, health checks, [traffic](#rollouttraffic) and [comparisons](#rolloutcompare). A failure rests
  on the hosts' own proofs. It holds the build back, and leads to a [trial](#who-is-blamed). A host on which a sound build has failed
  is not believed until it has passed a run again.
- **If the failures were all in one region,** the trial is held there, and later commits must pass there before they ship.
  A culprit is named even if its fix has shipped.
- **A run that shows nothing is cancelled,** and bars nothing. After four runs without a result, or when no canary is alive, the train
  goes on by its waves alone. `status` and the rollout's record say so.
- `ship --commit` does not wait for the canaries. `freeze` stops new runs, and `rollback` also cancels those under way.

## rollout.compare

Each comparison is made at intervals during every bake, and must pass once more after the bake has ended. Two bad
results in a row roll the build back and bar it. Missing data never does: the wave waits for it, at most until the
deadline, and the build may then be tried again. The rollout's record keeps what each comparison saw.

An outage can look like a bad build: in the last wave, which has no hosts on the old build, and when the old hosts break the same limit. To learn that, a `max` or a command
is also tried with the stable build on both sides, unless that build has never passed the command. That delays the rollback by up to two tries of 30 s.
If the stable build has passed on data, and now has none, that counts as an outage too. So does a query about it that fails, or a command that times out. In all these cases bad results end the rollout as `stalled`, and the build is tried again
as after [such a verdict from the traffic](#rollouttraffic). They bar it only in a later rollout, after a *pause* in which the stable build has run alone, and has kept the limits.
The pause is five minutes, or a bake, or the longest range of up to 15 minutes in a query, whichever is longest.

A bad build leaves its mark on the hosts' figures. So a rollout that follows such a stall, a verdict, an abort or any rollback of a last wave without that pause is compared with the time before it. So is the next after a deadline that only a bare majority of controllers has seen, however much later ([X185](../test/knownbugs)).
If a query has a fixed range and no `$build`, that rollout's early waves bar nothing either.
If it stalls in the same way, the stage takes no commit until the pause is over, and then the newest. It pauses too after a rollout has run out of time in its last bake.
`ship` and the first try of new settings do not wait, but begin the pause again if they end like that.
A comparison that looks back further than the pause can still see the mark ([X74](../test/knownbugs)). A query that selects by `$build` avoids that.

A canary run is compared with the counted hosts. Two bad results fail it, and missing data does not hold it up. In a trial the suspect
is compared with its parent, which runs beside it. The parent is compared with itself, so it can fail only a limit such as `max`.

```yaml
rollout:
  waves: [1, 10, 100]
  bake: 2m
  compare:
    - name: errors
      prometheus: http://prometheus.example.com:9090
      query: sum(rate(errors_total{host=~"$hosts"}[$window])) / sum(rate(requests_total{host=~"$hosts"}[$window]))
      max_ratio: 1.5
      tolerance: 0.001
    - name: relevance
      command: /usr/local/bin/check-relevance
```

| Key | Default | Meaning |
|---|---|---|
| `name` | | The name by which the rollout's record refers to it. |
| `prometheus`, `query` | | The server, and a query that gives one number, of which lower is better. It is run for the new hosts and for the old. `$build` is their build, `$hosts` a regular expression for up to 200 of their names, and `$window` how long the wave has baked. In the last wave the old value is that of the moment when the rollout began, or of an earlier one, as above. |
| `max` | | The new value is bad above this. |
| `max_ratio`, `tolerance` | | The new value is bad above `max_ratio` times the old, plus `tolerance`. |
| `command` | | Instead of a query. The leading controller runs it, for 30 s at most, [out of reach of its keys](../docs/SECURITY.md#comparisons): as `nobody` if it is root itself, and otherwise able to read only its own program and the system's folders, and to write only to `$TMPDIR`. It reads the two builds and their hosts as JSON on its standard input. It exits with 0 for good and 1 for bad, and anything else is missing data. Its last line of output goes into the rollout's record. |
| `interval` | a quarter of the bake, from 1 s to 30 s | The time between comparisons. |
| `if_missing` | `wait` | `pass` lets a wave move on without data, unless the last data was bad. |

## stages

```yaml
stages:
  - name: first
    hosts: {region: ap-south}
  - name: europe
    hosts: {region: [eu-west, eu-north]}
    soak: 2h
  - name: everywhere
    approval: true
    window: {days: [mon, tue, wed, thu], from: "09:00", to: "16:00", zone: America/New_York}
```

A service has no stages, or between 2 and 16. Commits, ships and new settings roll out to the first. A release that succeeds there
waits at the *gate* of the next stage, and then gets a rollout of its own for that stage's hosts, with the waves, bakes and deadline
under `rollout`. No rollout exists while a release waits, so no deadline runs. [examples/stages](../examples/stages) has a service to try.

| Key | Meaning |
|---|---|
| `name` | The stage's name. |
| `hosts` | Labels, as in [hosts](../docs/SERVICE-FILE.md). A host belongs to the first stage that selects it. The last stage also takes every host that none selects, so it needs no `hosts`. |
| `soak` | The least time since the release succeeded in the stage before, up to 720h. A change of leader can add up to a minute. If the success took over a minute to be committed, the soak counts from a minute after it was proposed. A gate with a soak also stays shut while more than 0.5% of that stage's counted hosts cannot keep its build alive, or while as many are silent. |
| `approval` | If `true`, a deployer of the service must run `fleetwave approve`. That can be done during the soak, or outside the window. |
| `window` | When a rollout may start, by the leading controller's wall clock. One that has started goes on. It opens at `from` on each of the `days` (`mon` to `sun`; default: all), and closes at the next `to`. Both default to 00:00, and `zone` to UTC. |

- **Order.** A newer release may follow an older one, and no stage ever takes an older one after a newer. If several have passed a gate,
  the newest enters and carries the changes of the others. Three at most wait at a gate: a fourth replaces the newest that has no approval.
  A service runs one rollout at a time, and later stages go first. But once a commit has waited for a sixth of `rollout.deadline`, the first stage has every other turn.
  `ship` is refused while a later stage's rollout is running.
- **Bytes.** Every host of the service fetches a build while the first stage rolls it out, and keeps it until the last stage has run it.
  So later stages download nothing, and each host needs room for up to four more builds for each gate.
- **A bad build.** A verdict or a rollback in any stage takes the build out of every stage, in one entry of the log. All later releases are
  taken to contain it, and go too, unless they return to an older build and have none of the rejected settings. The stage in which it
  failed keeps the release that it ran before, and no stage loses an older one. An older release that
  the bad one was carrying waits at the gate again, with a new soak and approval. The builds are barred, and a service with a `source` is frozen:
  the first stage could not see the fault, so merge a fix and then `thaw`. A rollout that only stalls or runs out of time leaves the other
  stages alone, and is tried again. `abort` in a later stage freezes the service, and a freeze shuts every gate.
  A revert can bring the first stage the very build that the last still runs. A verdict on it then rejects that commit and bars nothing, and
  `rollback` asks whether you mean the later stage too. If only the settings went back, they are rejected.
- **An obsolete release** stays at its gate until a later one carries its sound commits. A release is obsolete if it would bring the stage a
  commit that has since been reverted or force-pushed away, or if a build has been withdrawn or aborted and it is older than the head at the thaw.
  It is also obsolete while its build's last word from the canaries is a failure, in a region where it has never passed.
  `approve --build` lets it pass all the same, even at a gate that needs no approval. A reason that arises after that approval holds it again.
- **Seeing it.** `status` lists what each stage runs and what waits at its gate. `where` calls a commit `live` while every stage has it.
  `ship` and `watch` follow one rollout, and so one stage. `commits` and `rollout.every` are about the first stage, and canaries come before it.
  Between runs a canary serves the first stage's release, whichever stage its labels put it in.
- **Changes.** Gates can be changed at any time, and `hosts` between rollouts. A host whose stage changes moves straight to that stage's
  release, once no running rollout counts it. A new host follows the last stage for the moment that it takes to place it. Stages can be added, removed or renamed only while all
  run the same release. A stage without hosts holds every release at its gate. So once its hosts are retired, any stage but the first
  can be removed whatever the others run, and the releases at its gate go on to the next.

## When a host is cut off

**When a host is cut off.** A host counts as in contact only while it gets permits that it can use. An answer that
permits nothing, or that comes too late, does not count. A host that has nothing healthy running and gets no permit
takes these steps:

| After | The host |
|---|---|
| 1.5 s | asks for an *extended* permit, which lasts 5 s and not 2 s, and asks for one for the goal's fallback too. |
| 2 s | connects to the relays of the other regions as well, asks through all of them, and takes their goals. |
| 6 s | starts the fallback, if it has had a permit for that. If not, it counts as cut off once it has tried every relay, and starts its last good build. |
| 18 s | counts as cut off in any case. If it has had a permit for the fallback, and the goal changed before it could use that, the 18 s run from then. |

While the leader holds permits back for a change of goal, or until the log allows extended ones, it says so, and the 6 s start again. That wait is 5.1 s at most,
unless leaders fail one after another. For 6 s after it has heard that a build is about to be taken away, a host does not count that as a good build.
Among thousands of hosts the first three steps come up to 5 s later.

**A host in a wave may start the stable build before it has tried the candidate.** It does so if it still serves a build
that was rolled back, or has nothing healthy while the candidate is not yet on its disk or the stable build is already
starting. That is wider than "cannot keep its build alive", and is how P4 is to be read: the goal assigns the stable build
to a host until that host first starts the candidate. The purpose of P4 is kept. The committed goal names the build, the start
and the switch each need a permit for that very goal, the build is never a barred one, and the host goes from stable to
candidate once. The narrow reading would break P5, by leaving a bad build serving for as long as the next one takes.

**A host may start a candidate once more after it has gone back,** for a [second look](rules-in-0.2.0.md#when-a-build-is-barred). That is on a permit,
and before any rollback. A candidate that has had the traffic and lost it does not get it again while its rollout runs.
A look that ends with a lost supervisor is repeated, which breaks this promise ([X171](../test/knownbugs)).

**A host whose build does not arrive starts the fallback.** If it has had nothing healthy for 18 s since its agent started or it last
served, and still lacks its assigned build, it runs the goal's fallback, on a permit, until the build has arrived. The goal names up to three older good
releases too, and a host that lacks the fallback as well runs the newest of those that it holds, in the same way. If its newest is older still, it tells the leader,
which has the goal name that one too, unless it has been withdrawn or barred since, or has a reverted commit.

- **Assumes** the boot clocks above, since a permit's life is counted on the host's.
- **Limits.** If the last good build was withdrawn while the host was cut off, the host cannot know, and starts it. A host whose disk goes back in time knows only what that
  disk knew, and after a reboot so does one whose disk took no writes. One that gave up on the stable build tries it again after a minute, doubling to an hour,
  or at once if the fallback had failed too. It gives that build the
  traffic only after it has stayed healthy for a while.

## A program that keeps its successor from starting

- **A program that keeps its successor from starting** is stopped first too. **That breaks this promise,** whose one exception is `stop-first`, even if the successor then starts
  ([H14 and X3](../test/knownbugs)). To keep it would break P5 or P8. This happens only after a start beside it has
  failed, and only if it is unhealthy or has been rolled back. A candidate's failure never counts against a healthy one. An unhealthy one goes at once or, if its release is a good one, after 20 s. It gets
  5 minutes if the new programs run and only fail their checks, as in an outage. A healthy one that has been rolled back goes after between a half and
  five sixths of `rollback_deadline`, at a time that differs from host to host, but not during an incident. New clients wait meanwhile, and if the successor
  fails even then, nothing serves on that host. Once that has happened on two hosts, and on more than it has helped, there is an incident, so the others keep their programs.
  One host is enough if only one other is healthy. The service's last healthy program is stopped only if it is seen to hold an exclusive lock on a file, the name of an
  abstract Unix socket or most of the host's threads. Otherwise it stays, and `status` says so: kill it if it is in the way. A program whose rollout may have succeeded while its host was out of touch does not count as rolled back.
  A canary's program does once its run has ended, unless it has the build and the settings of a good release.
- **With `front: inherit`, a release that narrows or widens `listen`** can leave some clients without an answer. That breaks this promise ([X144 and X111](../test/knownbugs)).
- **Assumes** that requests finish within half of `drain`. Behind the `tcp`, `kernel` and `inherit` fronts, the program must finish
  its own connections when it is signalled ([SERVICE-FILE.md](../docs/SERVICE-FILE.md)).
- **The serving program outlives its supervisor.** The agent keeps the sockets, and starts another supervisor at once, which adopts the program
  (`supervisor.TestTheServingProgramAndItsSocketOutliveTheirSupervisor`). Programs that were starting or draining are killed. If no supervisor can be
  started for 10 s, the serving program is drained too, since it may be what has used up the host.
- **Limits.** Connections that were inside a killed supervisor's proxy break. If the agent is down too, clients are refused until it is back, except with
  a fixed port, or `inherit` under a root agent, and a program that writes over 64 kB of output meanwhile has to wait. A supervisor that stops
  answering makes its host unhealthy after 3 s, and is killed and replaced after 10 s. One that dies does so at once, until the next has checked the program. A build that fails after its switch
  fails requests, and clients wait up to 15 s for its replacement. Clients that connect
  straight to a [fixed port](../docs/SERVICE-FILE.md), with no `listen` in front of it, are refused while the program is replaced.

## The agent's own upgrades

`fleetwave upgrade` is a rollout, so the promises above hold for it, with the agent as the program. Other services' programs keep their process ids, and
none of their requests fails. A host goes back to the agent before, by itself, if the new one exits, makes no progress for 15 s, fails to run a test program that the agent before can run, or gets no permit within 30 s
of its start. It does not try that agent again in that rollout. An outage in which the agent before gets no permit either only puts the trial off, and one that begins after that first permit does not send it back.
An agent of version 0.1.0 cannot show an outage, so after it a trial is put off only once. A second outage can then bar a sound agent, which is a bug ([X70](../test/knownbugs)).

- **P2.** The launcher hashes a binary before each start, and passes over one that is damaged.
- **P3.** There are never two agents. While one replaces another, or hangs, the host takes no orders and restarts no program that crashes.
- **P4 and P5.** An agent is started on a permit until the host knows that its rollout has succeeded. Before that, a power cut brings back the old agent,
  which asks again. Afterwards the launcher asks the relays, when it starts, whether the agent has been withdrawn, and starts it all the same if it hears nothing for 5 s.
  A launcher of version 0.1.0 does not ask. A supervisor that a withdrawn agent started is asked to hand over after a minute or two, and then ever less often. If its clients of that moment leave within a second,
  new ones wait for up to a second more, and it goes if it has none by then. It is killed when a program fails under it: the others go on, but the connections inside its proxy break.
  Like a program, an agent starts within its permit or not at all. A launcher of version 0.1.0 that is frozen just then can run a withdrawn one for an instant.
- **P6.** A host whose package is newer than the rolled-out agent keeps the package's, and counts as healthy.

## Starting and restarting

There is no flag for the first start. A new fleet forms when all the controllers named in `fleet create` are up and
empty. After that, an empty controller that knows of the fleet's past never starts a fleet of its own.

Controllers with empty disks and the folders from `fleet create` know nothing of it, so they first wait 3 s for a relay or a store
to tell them. If none can reach them, they cannot tell this from the first day, and found an empty fleet. As soon as a relay or a store of
the old one connects, they refuse all orders, serve nobody, and say why. Stop them, and bring back their data folders, or empty those and restore a backup.

A controller cannot tell by itself whether its disk has gone back in time, for example to a snapshot. If it voted with
such a disk, a confirmed decision could be lost. So after every start it waits until others *vouch* for it, by telling
it how far the log had got. A *bare majority* is a majority with no controller to spare.

| Who answers | What it costs |
|---|---|
| every other controller | nothing; the leader does not change |
| a majority, not counting itself (four of five are up) | one election |
| only a bare majority, counting itself, and only its process has restarted | 1 s and one election |
| only a bare majority, counting itself, and every store | 3 s and one election; Raft's term number jumps to the next million |
| less than that | it waits, and says whom it is waiting for |

A controller knows that only its process has restarted from a record of its term and position that it keeps in memory: in
`$RUNTIME_DIRECTORY`, which the systemd unit sets, or else in `/run` for root and `$XDG_RUNTIME_DIR` for other users. A reboot erases that, and an old disk does not match it.
If that folder is not on a memory file system, as in many containers, the controller says so and keeps no record: set `RUNTIME_DIRECTORY` to one that is.

To replace a broken disk, start the controller with an empty `--data`. One that finds its log damaged does the same by
itself, and keeps the old files in `DATA/raft/damaged`. One that cannot write to its disk takes no part until it can.

## What the stores have to do with it

The stores act as witnesses for the controllers. The leader records in them how far the log has got, and that record is
called a *mark*. A decision is *durable*, and can be shown, once it is on one controller more than a majority, or on a
majority and marked in a store.

So a bare majority needs one store to keep deciding, and every store to restart a machine. That is why you should retire a store
that is gone for good. In a fleet that has no store yet, a bare majority can keep deciding but cannot restart.

With no store, a bare majority still takes `rollback` and `abort`, and within seconds the hosts follow. The command exits with 5,
since a lost disk could undo the order: repeat it when a store or a controller is back. It refuses every other order.
If neither is back by the rollout's deadline, `watch` shows it as out of time, since that is the one ending that any later leader would
repeat. The bar and the freeze stand all the same, unless a disk is lost first. `status` and `history` wait until they are durable.

There is one moment at which the stores do not vouch. Just before a success, and before it confirms how a rollback ended a rollout,
the leader writes an *intent* to the log. It closes that as soon as the ending is durable, usually some milliseconds later. If the log ends in between, an absent controller
may have shown either ending, so a restarted bare majority waits for that controller or for `overrule`, and says why.

Nothing that was shown is lost as long as:

- at most one controller at a time has lost data and not yet caught up;
- when the stores vouch, one that took the last mark still has it. A store with an empty disk says that it does not know.
  One with an old disk cannot tell, until a leader marks it again (within a second). A stolen one cannot invent a mark,
  but can hide one, or make a bare majority wait. A hidden mark loses a decision only if no other store has it, a
  controller's disk is old too, and the other controllers that have the decision are down;
- the identity folders of a majority have not gone back to before a store was added.

A single controller with no store cannot notice that its disk is old.

Controllers that start empty from old identity folders, out of reach of every relay and store, found a new fleet by mistake. The stores' word
never makes that log the old fleet's: it leaves their marks and their member list alone, and serves nobody until a `restore` or an `overrule`.

## When disks are slow

An election needs six synced writes. While elections keep failing, each is given twice as long as the last, up to 4.8 s, and then as long as a vote has taken. So disks that take
a second for each write still get a leader, after about half a minute. At 2 to 4 s it takes minutes,
and a disk that takes over 5 s counts as failed ([X20](../test/knownbugs)). Controllers that take over 1.2 s to answer each other at all, as on starved cores, elect no leader (X120).

## When a leader makes way

A leader that has lost its relays can tell no host anything, and one that has lost its stores can make no build ready. So if a follower has
reached relays or stores in more regions for 5 s, the leader steps down, and logs what each of them reached. That costs one election. Each
time that a controller does this again, it first waits twice as long, up to 5 minutes.

## Known failures

These are bugs, and not exceptions to the promises. The README has [the full list of open bugs](../test/knownbugs).

### A sound build or commit can be blamed

- **On a busy branch, a culprit may be reverted although its fix was merged just before the push,** between the conviction and the revert, unless it touches a file of the culprit or names it.
  The newest commit is always untried, so waiting for it would only move that window. A second bad commit can also hide a fix that neither touches a file of the culprit
  nor names it, and three more can hide any fix ([journal](bugs/T5-reverted-after-its-fix.md#what-is-left)). So name the culprit in the fix's message.
  Outages can [hide a fix](bugs/X135-an-outage-hid-a-fix.md#what-is-left) too.
- **With your own CI, a build that is not hermetic can get a sound commit reverted.** Fleetwave cannot ask for a new build of the parent, so a trial runs the one that was published.
- **An outage that a commit feels and its parent does not can get it reverted,** as when it is the first to use something that is down
  ([why](bugs/X73-an-outage-that-only-the-suspect-feels.md#what-is-left)).
- **A sound commit can be reverted if it fixes one fault and so uncovers another** that its parent shows only after a bake
  ([why](bugs/X72-a-commit-uncovers-an-older-fault.md#what-is-left)). Likewise, if a
  later commit hides a fault and a third brings it out again, the third is named.
- **Repeated accidents can get a sound build barred:** two on each of two hosts of a small wave, or a short outage in each of two rollouts in a row.
  Without canaries, its commit can be named as the likely culprit too. Nothing is reverted.
- **An outage can pass for a bad build** if it breaks a [comparison's](rules-in-0.2.0.md#rolloutcompare) limit in a stage's first rollout, a command that the stable build has never passed, or a query that has no data of the stable build.
  In other comparisons, and in the traffic, it takes two outages, in two rollouts of the same commits. One of over five minutes can be enough if a single wave fills the deadline, or a comparison looks back further than Fleetwave can tell.
  Such a comparison can also let a bad build pass against its own earlier rollout. After a deadline that only a bare majority of controllers has seen, a bad build can pass against an outage long past (X185).
- **In an upgrade from 0.1.0, two outages can get a sound agent barred,** if each begins just as a host hands over to it.
- **A stranger's requests can count against a build,** if they are slow, or make every build crash, or make it answer with a 5xx although their method, URL and
  names of headers are like those that it serves. Any failed request counts on a host that had served fewer than 50 before the build. Sent to new
  hosts only, they can roll a build back. Sent to the suspect through both rounds of a trial, they can have a commit reverted.
  Because other requests are left out, a new page that has never worked can fail unnoticed.

### A bare majority of controllers

- **With no store, a rollback is carried out but not confirmed.** Its command exits with 5 until a store or a controller is back, since a lost
  disk could undo it ([why](bugs/F4-no-rollback-without-stores.md#what-is-left)).
- **After a reboot, it needs every store to restart** ([why](bugs/X2-a-silent-store-kept-the-others-from-vouching.md#what-is-left)). If no controller has stayed up, a wrong wall clock can then roll a running rollout back early
  ([why](bugs/F9-wrong-clock-at-a-restart.md#what-is-left)).

### Outages slow things down

- **About 9% of culprits are not reverted within five minutes,** with builds of 30 s, bakes of 40 s and two incidents an hour, where the target is 6%. So `fleetwave-lab incidents` fails.
  A revert waits for a pair of new builds, a whole bake, and a try of the branch as it is. The late ones met an outage, or were merged on top of other culprits ([journal](bugs/N5-a-round-that-was-not-side-by-side.md#late-culprits)).
- **An outage that only the traffic feels is called an incident only if canaries fail about half of their requests.** In a milder one, a build that fails a few more
  may pass its canaries, and is caught in a wave.
- **An incident of spoilt builds is not probed while its service is frozen,** since that would take running a new build. `status` shows it until the thaw.

### In the lab

- **At version 0.1.0, `explore` failed about one seed in 16,000.** In its last 47,200 it found one new defect, which is fixed, one late ending, and one fair trial that its checker took for an unfair one
  ([journal](rare-states.md#the-last-round)). The late ending is mended [but for one window](bugs/N1-late-endings-in-explore.md#what-is-left). More seeds would find more.

## Not supported

### Programs and hosts

- Systems other than Linux.
- A program that goes into the background, or whose `$PORT` is held by a process that it did not start. So `docker run -p` does
  not do: Docker's daemon starts the container, and Fleetwave cannot stop it either.
- UDP ports, the `kernel` or `inherit` front for a named port, and `run.data` at a path of a container's own choosing.
- File modes other than the executable bit, owners, hard links and extended attributes, except in a container image.
- Secrets from an outside store, such as Vault, or one secret shared by several services. Only variables can differ by label.
- Changing a host's region or rack without enrolling it again. New labels restart no program of a service that the host stays in.
- Counting every host that is down towards `max_unavailable`. A host that fell silent outside its turn does not count, and a rollback
  counts only the hosts that are switching.
- A new version of a secret on a host that reaches relays but no controller. Each host makes one call for it, to any
  controller. Hosts that are not yet in a wave spread their calls out to 2,000 a second, so 120,000 need a minute, and those
  whose wave comes sooner call at once. This has not been measured at that size.

### Finding and reverting bad commits

- Reverting a commit that fails on hosts, in a service without two canaries or after it has passed them. It is only named.
- Without canaries, the name of every culprit. If the fix ships before the search is done, the commit that it fixed is never named.
- Without canaries, and with `on_culprit: wait`, naming a second culprit that builds, and that was merged before the first was reverted. The revert then
  fails too, and `status` gives the range of commits that may be at fault ([why](bugs/T20-a-second-culprit-without-canaries.md#what-is-left)).
- Seeing conflicts that git cannot. A later commit that needs a reverted culprit's code becomes the next culprit.
- Some verdicts from the traffic. A host with fewer than 50 requests on a good build gives none on slowness, or on less than a
  tenth of requests failing. There is none at all without either such a past or a control, nor for a fault in one kind of request
  that is lost among the rest. A wave's verdict from the traffic reverts no commit, though a canary run's can.
- A defence against a builder's failing disk, unless the service has a `source.verify` command. The lab's services have one.
  With it, a builder that damages the same commit's output twice blames the commit, which then ships with the next.
- Serving on canaries before a service's first success. They serve the first build for one bake, and then refuse clients until its
  rollout has succeeded, since they have no stable build to return to.
- Signing a revert.
- Signing in to GitHub as an App: a forge needs a token that lasts. Statuses for commits that shipped before the service had its `forge`, or that are more than
  2,000 commits old when an outage ends. Closing a pull request after its `forge` or its service has been removed.
- A limit on the commits that wait behind a fault, since any limit could keep its fix out. Other queues stop at 50,000. A longer one slows its service's decisions down, and adds to the
  controllers' state, of whose size `doctor` warns.
- Naming the canaries that are slow to return from a failed run. The rollback deadline is tracked only for rollouts.

### Stages

- Rollouts in two stages of one service at the same time, or different waves for each stage. With three stages each build takes three
  rollouts in turn, so commits wait longer for the first, and the 30 minutes of P9 have not been measured with stages. Nor have the bytes
  that they move, and `sim` does not model them.
- Holding a release at a gate because its settings have been replaced since. Roll it back instead. Nor can a gate know of a revert once the
  commit has been forgotten, which takes 50,000 later ones.
- Holding a stage's window against a leader whose wall clock is wrong. Soaks use the fleet's clock.

### Upgrading Fleetwave

- Catching a new agent that connects and stays alive, but does its job badly in a way that running one plain program does not show, as with containers or downloads. It passes its bake, unless you see it and roll
  back. One that hangs is caught in the first wave only if the bake outlasts the hang by 6 s.
- Upgrading supervisors, the launcher or the systemd units by `fleetwave upgrade`, or using it for a version that changes the format of the data folder.
  A host on which both the stable agent and the one before it fail keeps trying them, and runs the installed one in between.

### Defence against a stolen key

- Limiting what a stolen relay can undo to its own stage. Where hosts truly fail, as in an outage, it can turn that into a verdict, and that also withdraws the
  build from the earlier stages and freezes the train.
- `max_unavailable` against a relay that lies, since the turns go by its reports.
- A limit on the CPU that one node's or operator's calls may use.

### Moving and storing builds

- Uploads as deltas from `ship` or `publish` without `--base` or `--fetch-base`. The store is then sent every chunk that it lacks.
- One WAN cap shared between services that run on different hosts of a region. Each may use all of it.
- Deltas in an S3 bucket. It gets every chunk of every build, and only the store's own disk is spared.
- Sending a build while it is still being hashed. No byte moves until `ship` or the builder has read all of it.
- With `--build-memory`: starting without a network if a build of the chain and its mirror were both damaged shortly before a power cut, or the disk
  had no room for the mirror. A host's good builds share that chain. Nor does the agent know of a cgroup's limit on its memory, or keep
  `systemd-logind` from emptying `/dev/shm` when the user of an agent that is not root logs out (`RemoveIPC`).
- Serving whole chunks from a host that has a build only as deltas, deep in a chain. It refuses, and its peer asks others.

### History and the dashboard

- History beyond 2,000 rollouts and 2,000 shipped commits of a service. If all services' history passes 256 MiB, those with the
  most keep less, down to 50 rollouts and 100 commits. Record the webhooks to keep more.
- A way to forget a deleted service altogether. It does not count towards the limit of 1,000, but its history and its
  last goal are kept, so that a host which was away learns to stop it.
- In the dashboard: the files that differ between two releases, and the logs of several hosts at once. Failures are counted for a
  host's present release only. Instances of the shared dashboard do not share sessions, and it must be restarted for a new certificate.

## Untested

### Other people's software and hardware

- **GitHub and GitLab.** Statuses and pull requests have met a real Gitea (`make test-gitea`), but those two only as stand-ins that we wrote from their
  documents. GitHub has further limits on calls that create content, which may allow fewer than `calls_per_hour`. GitLab lets no running status change its
  text, so it may show an early state until the last. It also counts the status as a job of the commit's pipeline. The lab has no forge.
- Pushing a revert to GitHub or GitLab. The tests push to a folder, to `git http-backend` with a token, and to Gitea. An SSH key
  has been tried once by hand, against OpenSSH.
- Stores on any S3 but versitygw, and stores under a power cut other than the lab's.
- The arm64 binary, beyond starting it in an emulator.
- The Debian package on a machine of its own. It is tested under systemd 252 in a container, with an agent and a relay. The other
  roles have run there once, by hand.
- `run.limits` on a host whose controllers are in cgroup v2. The tests ran where they are in cgroup v1.
- Containers under any runc but 1.1, with SELinux enforcing, or built by a builder with `--build-user`. File capabilities in images.
- The shared dashboard behind a proxy or a load balancer, or in any browser but Chromium. Its notes on verdicts from the traffic, and on
  hosts that are late for a rollback, have been seen only with a scripted status.

### Size and speed

- Most figures on the code as it is. Six scenarios were [measured again](measurements-at-0.2.0.md#what-the-fixes-since-010-cost) after most of the fixes since version 0.1.0. Each of the others names the commit at which it was taken.
- More than 252 separate machines, or 4,032 full hosts. On 252 there has been one whole run, with 1,020 hosts, a build of 50 MB, and the leader's
  death as its only fault ([the measurements](measurements-at-0.2.0.md#ships-commits-and-a-dead-leader-in-one-run)). Other faults have been tried on 32 machines.
- In the simulator, the checker's rules for canaries and reverts do not apply, since its history has no API calls.
- The overload in which builders once lost their bases and uploaded whole builds. On six cores they keep up now, but the old design does too in that workload
  ([the measurements](measurements-at-0.2.0.md#short-of-processors)).
- Separate machines faster than about 1 Gbit/s.
- Real pairs of programs over 450 MB, and builds whose functions are reordered.
- `--build-memory` on separate machines, with builds over 600 MB, without root, or under the Debian package's own units.
- The operator's caps on more than 16 hosts. The cap on a host's rate was seen to hold in one run, and no scenario repeats it.

### Upgrades

- Nodes of two releases together at any size. Upgrades from version 0.1.0 have been tried only on small fleets, and going back to it only for agents.
- `fleetwave upgrade` on real hosts of two kinds of processor, on more than 144 hosts, or in `explore` and `chaos`.
- That later versions can read this release's containers, rotated keys, forges, rolled-out agents and running rollouts. The
  recorded data that they are tested on has none ([journal](first-release.md#what-is-not-covered)).

### Features under faults

- Under faults: retiring a store or a host, overruling with an old disk, and a host that enrols after a backup that is then
  restored. `keys retire` reconnects every node at once, and has been tried with 60 hosts.
- The `kernel` front with clients on other machines, with an IPv6 `listen` address, or in `chaos`. `explore`, `sim` and `chaos` have no
  verdicts from the traffic.
- `ignore_silent`, changes of labels and leaving in `explore` or `chaos`. `explore` checks the promises while hosts take turns under
  `max_unavailable`, but the bound itself is tested only on 40 simulated hosts and three real ones.
- Seven of the fourteen alert rules fire only on made-up series, because they need half an hour or a failing disk. The
  other seven have fired in a real Prometheus, on a real fleet.

## Only simulated, or only on paper

- Everything about 10 GB on 120,000 hosts, including the promise that a commit is live within 30 minutes. A real 10 GB program has
  gone to 16 hosts.
- The rates of wrong and missed blame above. They come from the product's own code, in virtual time.
- The comparison of rules for choosing the next commit to ship.
- What it costs that every wave waits for its hosts to read the build. The published figures for builds of 1 GB or more, simulated or real, are from
  when hosts read those ahead of their wave. Add up to 0.78 s of processor time for each gigabyte to each wave ([W8](bugs/W8-a-large-build-starts-on-an-old-reading.md)).
- Anything said about 1,000,000 hosts is extrapolation.
