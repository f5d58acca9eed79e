# Dividing the controller's rules

## The problem

The package `state` had 13,090 lines. Its type `Service` had 363 methods and `State` 316, and 75 of its 79 files called one another in a circle.
Of 313 changes to the product, 112 had touched it. `rollout` had 8,677 lines, and mixed the waves, the train and the schedule. An earlier attempt had moved
only the quiet code, and left 12,129 lines.

## The method

A program read the types, took a plan that gave each declaration a package, and listed two things for each package: the calls that went the wrong way, and the
names that would have to be exported. The plan and the undivided code were changed until both lists were short. Then the same program made the move.

The first plan, which went by files, used about 90 names in the wrong direction, and needed 87 new names from `branch` and 122 from `track`. Three changes did the most:

| Change | Why it narrows the interface |
|---|---|
| Each package dispatches its own commands, in `apply.go`. | About 60 handlers stay private. |
| Canary runs and the freeze belong to `branch`. | A run's result is evidence about a commit, and a freeze says which commits may ship. |
| The steps after a command are one call for each package: `Tidy`, and `Review`. | Their order is no longer the business of `state`. |

## The result

| Package | Lines | New exported names | What it asks of the packages that are built on it |
|---|--:|--:|---|
| `rejection`, `orders` | 540 | 23 | Nothing |
| `members` | 1,850 | 20 | Nine methods, `members.Services` |
| `branch` | 4,690 | 50 | Seven questions, `branch.Hosts` |
| `track` | 5,310 | 63 | Nothing |
| `restore` | 910 | 10 | Two methods, `restore.Service` |
| `state` | 2,400 | 0 | Nothing |
| `reports` | 1,870 | 46 | Nothing |
| `rollout` | 4,960 | 71 | Three methods, `rollout.Leader` |
| `train` | 2,040 | 22 | Nothing |
| `leader` | 2,560 | 0 | Nothing |

The names are as that program counted them before the move.
The division buys direction, and not brevity. A `state.Service` still answers every question, because it embeds the track and the branch. That left most callers
as they were. But the methods that change a record are on each package's `Editor`, which it does not embed.

**The check.** `explore --seed` prints all that happens in a run. For 14 seeds, and 12 more with `--days`, the output before and after was the same, byte for byte.
No test's assertion changed. Three tests that built a service from a literal now load it.

## What did not come out as planned

- **`reports` is a package more.** What relays and stores say was a sixth of `rollout`, and the waves, the train and the status all read it.
- **`restore` has a narrow face and a wide back.** It offers ten names, but needs 29 of `track`'s, since it rebuilds that record from a goal. By files it needed
  over 40, among them the function that writes an ending. So the fate of each change to the settings is still worked out in `track`, and a lost success is one method there.
- **A canary run is judged in `rollout`, and not in `train`.** It shares the bake with a rollout. Moving it would have exported about 30 of the bake's names, one of which differs only by
  its first letter from a field of the rollout that lacks the logins.
- **Most tests stayed where they were.** Those in `state` apply commands to a whole state, and those in `rollout` play whole terms, so each covers several packages.

**A wrong guess.** I expected `branch` to be the hard cut, since every rule seems to use commits. But few calls go the other way: it asks only which rollouts
and releases there are.
