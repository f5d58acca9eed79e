# Splitting `state`

## The problem

`control/state` had 9,109 lines, and any rule could reach any field. Tokens, keys and the audit record stood beside waves and commits, although
they share almost nothing with them.

## What was done

| Package | Question | What it asks of the rest |
|---|---|---|
| `members` | Who belongs: nodes, tokens, keys, revocations, access | Five calls, in `members.Services` |
| `orders` | The audit record, and receipts | Nothing |
| `rejection` | Why a command changed nothing | Nothing |

`judge` had left before. No rule and no stored byte changed.

`State` embeds `members.Registry`, so that its callers ask it as before. The methods that change members are on another type, `members.Editor`.
With one type, embedding would have let any holder of a `State` enrol a node without a command.

## What stays, and why

- **Secrets.** A version of a secret is a change of a service's settings. It is queued, rolled out and rolled back with releases.
- **Builds and commits.** Which builds are kept depends on the judge's line, the canary rounds, the stages and the goal, and the goal depends on which builds are
  ready. An interface between them would have had most of `Service`'s methods, and so have hidden nothing.
