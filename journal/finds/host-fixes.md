# Finds in the fixes of hosts and stores

| Id | Kind | Steps | Expected | Got | Promise | Cause | Showed | Later |
|---|---|---|---|---|---|---|---|---|
| HO82, `CASE=empty` | old | The POST has no body. | It arrives once. | It arrives over 10,000 times. | E57 | The transport needs no `GetBody` for it. | once at f01be174, once at 3fe7ea2c | gone |
| HO88 | regression | A web program with a tool's file in its home hangs. It has no `run.data` and no stated `drain`. | It is replaced, as it was after 50 s. | It is still down after 150 s. | D18, D39 | Files in a home count as data, and such a program is never killed. | 2 of 2 | gone at 3fe7ea2c |
| HO88, `CASE=log` | regression | It also keeps a log in its home. | The same. | The same. | D18, D39 | Any write since it got ready counts as data. | twice at 3fe7ea2c, once at af6000de | **open** |
| BY41 | a form of OP1 | One store loses its disk. Retire the other 8 s later. | That is refused. | It is retired. | RUNBOOK: the last holder is refused | `checkNoLastCopy` counts a store for 30 s after it was lost. | 3 of 3, on three commits | **open** |

## Leads

- A store that saves to its home only at exit, and is failing its checks, may be killed after 30 s.
- A `drain` that is stated before a wait begins, and never rolls out, may no longer end that wait.
- A crash during `moveAcrossDisks` leaves two homes with files, and the host then starts nothing.
- An agent that takes the former address of another on the same machine may drain that one's programs.
- Build logs are ordered by builders' wall clocks.
- The changes to S3 buckets, containers and the `kernel` front were only read.
