# C13. After a restore with an old identity folder, hosts could ignore every new goal

## How it showed

A fleet had been overruled or restored, and had worked on. After another restore with the folder from `fleet create`, rollouts ran to their deadlines
with "still fetching the build". The hosts had seen higher epochs than the new goals had.

## Cause

The controller knew of no store, so it guessed its era. When the stores turned out to be further on, the leader raised its term only to theirs.
Epochs follow from the term, so they began again where the lost log's had begun.

## Fix

The controller now hears of the stores before it restores (C10). If it learns only later, `Term.Outrank` takes the log to an era beyond the lost one.
There are two signs. A store has a mark from a later term, or a relay or store has a newer member list, and yet a majority confirms this leader
afterwards. An ordinary deposed leader sees the same signs, but cannot be confirmed, so it only steps down as before.

## Cost

One more election after such a restore. A leader that meets a later mark asks the majority once before it steps down.

## Tests

`consensus.TestARestoreThatCouldNotAskTheStoresEndsUpBeyondTheirEra`.

## Attacked

The reproduction was run again, and hosts obeyed after a restore with read-only folders from `fleet create`. Nothing broke.
