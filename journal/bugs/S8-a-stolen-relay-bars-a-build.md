# S8. One stolen relay got any sound build barred

Partly fixed: with the help of a true outage it still can. See "What is left".

## How it showed

A thief with a relay's key, and no host connected, said that every host had given up on the candidate. The build was barred within two seconds, and stayed so after the relay had been revoked.

## Cause

A success and a failure on canaries rested on the hosts' own proofs, but a verdict in a wave rested on the relays' facts alone.

## Fix

A verdict now counts only what one relay cannot make up (`rollout/accusation.go`):

| The verdict | Needs |
|---|---|
| failures | Enough accusers that have each proved a failure. A host is challenged as soon as its first is reported, and answers without waiting for its supervisor. |
| the traffic | Proofs from two hosts, or from one in a wave of two, and from more than one in twenty in some region. They are asked for while the verdict is being confirmed. |
| silence | Two relays that have each lost a host which had started the build. |
| a comparison | Nothing more, since the leader makes it. |

So the proofs are usually in before the verdict is due. If they are not, the rollout opens no wave and waits for 5 s, and then ends as stalled. A proof that comes later bars nothing: the next rollout does.
The challenges are those that canaries already answer, so agents and relays of version 0.1.0 take part.

A host proves that the build has failed, and not that it failed twice while the stable one did not. So a thief can still turn a true outage into a bar. A stricter challenge would not help while
old agents must be believed, since a relay could pass any host off as one.

## Cost

By reasoning: no time in the usual case, and one round trip under a new leader. A build that freezes its hosts for good is rolled back 5 s later and is not barred, if all those hosts had one relay. The same goes for a
small fault in the traffic that begins late, which a host's own test of all its requests can miss. A thief can have hosts challenged twice a second. No format has changed.

## Tests

`rollout.TestOneRelaysWordRollsABuildBackAndDoesNotBarIt` and `breakin.TestAStolenRelayAloneCannotGetASoundBuildBarred`. `explore` no longer excuses a bar because a relay was stolen.
In `rollout.TestABuildThatKillsItsHostsGoesNoFurther` the hosts now report through two relays, and in the tests of the traffic they give their proofs. What those assert has not changed.

## Attacked

A fault that begins late could not be proved even if it was large. When a leak makes every request slow after five minutes, those are too few among all of a host's requests by the time that the verdict is due.
Such a build would stall one rollout after another. A host in a wave now also keeps the score that its relay does, and gives its proof once that has reached its limit, which takes about 10 s (`reconcile/testdata/traffic.txt`).
A host without a past, or with an agent of version 0.1.0, still cannot.

A build whose traffic fails in one region stalled every time, if a wave of three or more had only one host there. In its retry a second host of that region now joins the wave, and the verdict waits for its proof
(`TestASecondHostTriesABuildWhoseTrafficIsWorseOnTheOnlyHostOfARegionInItsWave`). That delays the retry's rollback by up to the start timeout, the warm-up and 15 s. A build whose traffic fails on one host alone
still stalls every time, as one that crashes on one host does, since that host's word must not bar it. The host's own score was read by another, with a restart of the supervisor in mind, and nothing was found.

The changes to `explore` only take an excuse away. The changed tests assert what they did. `TestABuildThatKillsItsHostsGoesNoFurther` needs a second relay, which is the cost above, and the case of one relay has a test of its own.

On real processes, with nine hosts in three regions and a build that fails in one, the first rollout stalled. In the second a host of that region joined the wave, and the build was barred.
In two other runs, on a busy machine, it was barred at once with one failing host. Probably a slow moment on a sound host served as the second proof, which a stolen relay could wait for too.

## A conviction in a slow outage

A relay could take `ignore_latency` out of a suspect's challenges ([X6](X6-a-slow-moment-in-a-trial.md)). In an outage that slowed every build, the suspect then seemed to fail by errors, so the parent's slowness was not counted, and a sound commit was convicted.
The proof shows which question the host has answered. The leader now keeps that (`withLatency` in `rollout/proofs.go`), and excuses a slow parent only if some proof of the suspect's errors has left latency out.
No format has changed. While a suspect's canaries run version 0.1.0, a slow moment of its parent spoils the trial as it did in that version, even if the parent's canaries are newer.
The test is `rollout.TestAStolenRelayCannotTurnASlowOutageIntoAConviction`.

Somebody else attacked this, and it stays. The test fails without the change to `latencyCounts`. By reading, the leader accepts exactly the proofs that it did, also those of [X30](X30-a-slow-moment-as-a-second-proof.md),
and the change can only count more against a parent, never less against a suspect. In the leader's tests, a suspect with errors was tried in an outage that slowed every build. With current canaries it was convicted.
With one or both on version 0.1.0 there was an incident and no culprit, both with the change and without it.

## What is left

A stolen relay that meets a true outage can get a sound build barred, and `knownbugs/run S8` shows that. That the hosts on the stable build are well rests on its word alone.

One attempt let the traffic bar a build only if two relays had reported on it, as with silence. That mended the reproduction, but a bad build was then never barred where one relay has the wave's hosts.
`TestWhatAVerdictFromTheTrafficDoesToARollout`, `TestASecondHostTriesABuildWhoseTrafficIsWorseOnTheOnlyHostOfARegionInItsWave` and both tests of a build that harms its control failed, so it was dropped.

Hosts on the stable build could be asked to prove that they are well. By reading, today's challenge would not do: such a host compares all of its release's requests with its most recent ones, so in an outage it would give the proof.
A new challenge has not been tried. Agents of version 0.1.0 could not answer it, and a relay can pass any host off as one of those.

The slow moment that serves as a second proof needed no thief, and is [X30](X30-a-slow-moment-as-a-second-proof.md).
