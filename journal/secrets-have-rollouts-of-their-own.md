# Secrets have rollouts of their own

## The problem

A release was a build with its settings, and the versions of its secrets were among the settings. A new version went out with whatever rollout came next, and
`secret set --hold` asked for just that. When such a rollout ended, nothing said whether the build or the password had been the fault. The code guessed, from which
hosts had been healthy and in which wave. It had been refined five times, and these forms were left:

| Id | What happened |
|---|---|
| [SE1](bugs/SE1-a-rollback-brought-the-old-secret-back.md), [OR67](bugs/OR67-a-verdict-brought-a-secret-back.md) | A rollback in an early wave, or any verdict, gave hosts the old value, which may have been revoked. |
| [OR61](bugs/OR61-OR66-a-narrower-last-wave-returned-to-the-old-secret.md) | So did an abort in a later stage. |
| [GE12](bugs/GE12-a-held-secret-that-failed-alone.md) | A held secret that had failed twice went out with the next build, and got it barred. |
| [GE23](bugs/GE23-held-settings-went-out-on-the-stable-build.md) | To keep a secret on hosts, a `ship` of the stable build took held settings along. |
| [CO70](bugs/CO70-a-release-passed-after-going-back.md) | A gate had to let a replaced value through, or a secret that is rotated every hour would have shut it for ever. |
| OP94 | After a restore, a release with a lost version passed its gate, and blocked the service until its deadline. |

## The rule

A rollout changes code or secrets, never both. One of the second kind, a *rotation*, takes a version to one stage after another, on the code that each runs. It waits
for no gate and no thaw. All code gets the versions that its stage has: a new release, one at a gate, a fallback, and one that a rollback returns to. So a failure has
one possible cause, and nothing is left to guess. `state/rotations.go` has the rule. The leader's evidence about secrets and about 130 lines of rules for held ones went.

## The options

They were weighed on paper. Only the chosen ones were built, and nothing was timed.

**Where a stage's versions are kept.**

| Option | Why not, or why |
|---|---|
| A list of versions in the goal, beside the release | Agents of 0.4.0 could not follow it, and stored release ids would change. |
| In the stable release, with every rotation replacing that in place | It is the most uniform. But a leader of 0.4.0 would take a verdict on any rotation for one on the stable build, so no secret could change during an upgrade. |
| In the stable release. The first stage's rotation makes a new release, as before, and a later stage's replaces its own in place | Chosen. Goals, agents and stored ids stay as they are, and so does a service without stages. Only later stages wait for the fourth migration, and use their gates until then. |

A later stage's rotation cannot have a new sequence number, since the releases at its gate would then be older than what it runs.

**A rollback of code while a rotation is in an early wave.** This is the one place where the two meet.

| Option | Why not, or why |
|---|---|
| End the rotation, and start it again afterwards | The wave has the old value meanwhile. That is SE1 again, if only for seconds. |
| Carry the wave over to the older build | It waits on a pair that has never run, which is what undid the first fix of SE1. It would also need turns forwards and backwards at once. |
| Refuse, and say what to do | Chosen. `abort` names the rotation, so the secret goes back by name. Most hosts still have the old value then, so it cannot have been revoked without harm. The cost is one more command in an emergency. |

A `ship` is refused for the same reason, and the command line waits for the rotation first, so that `secret set` and then `ship` does what it says.

**Versions that were stored as held.** Sending them out at the upgrade would give the stable build a value that it was said not to understand. Parking them would get the
next build barred. They keep their promise, and go with that build. For that one version, SE1 and GE12 remain. An API call without `roll_out` is refused for a
secret in use, since that is how `--hold` of an older command arrives.

**The same value again.** The leader decrypts the newest version, and tells the state its id if the values are equal. A stored digest would let a backup confirm guesses.
After a restore nothing counts as the same, since hosts may have a newer value. A rejected value stays out unless `--retry` is given, as a rejected file does.

## What it costs

- A secret and a setting that only work together must come as a new name in the file.
- A secret passes approvals and windows. Only an admin can set one.
- Canaries start no run during a first-stage rotation, and commits must pass them again after it.
- A setting that changes more often than a soak lasts now keeps that gate shut, until an approval names a release.
- If a file gives a secret to fewer hosts, a new version waits until every stage has that file.

## Wrong guesses

- That a file and a secret could each keep the old pause between tries in an incident. That pause held only for the latest rollout, so the two took turns every four seconds
  (`TestRandomHistoriesOfWhatPeopleDo`, history 8).
- That secrets should always go first. A stage whose build was broken then tried the secret for ever, while the cure waited at its gate (history 11). After a failed try, code now has a turn.
- That a stage could take a new version as soon as it had the narrower file itself. A verdict in the next stage then took it back to the wider file, which cannot have that version.
  This was found by reading.

## What remains

Settings that shipped with a build return with it ([OR68](bugs/OR68-a-verdict-moved-a-port-back.md)). A key could state that a port is free to move, but `$PORT` in the command
states that already, and for any other program the old build has never run with the new port. A verdict in a later stage also returns to the old version of a secret if the new one
is not text and the older settings put it in a variable. An operator's rollback is refused there.

## Two smaller changes

**The same file again.** Applying a rejected run section sent it out again, so a job that applies its file on every run restarted a wave with a known fault each time.
It now stays out until `--retry`. That flag also lifts bars that were set under other settings, which here would free builds that failed under the sound ones, so such a retry lifts none.

**Where secrets leak** ([M31](bugs/M31-secrets-leaked-in-other-encodings.md)). A file with secrets must state `hosts`. Forges got a failure's first line, and reverts had it in their messages.
Cutting the quoted output from those sentences was considered, but health checks and comparisons quote in other forms. So forges now get only fixed words, chosen by a commit's typed
state. Viewers and webhooks still see what a program has printed, with the known encodings of its secrets hidden.
