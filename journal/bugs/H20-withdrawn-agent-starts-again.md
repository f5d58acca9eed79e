# H20. An agent that was withdrawn while the disk was full started again at the next restart

## How it showed

The host obeyed the rollback. After a reboot without a network it ran the withdrawn agent again, although the disk had long had room.

## Cause

The record of confirmed agents could not be written, and was tried again only at the next order or goal.

## Fix

When the record cannot be written, the agent removes the binaries that it no longer names, its own included. That needs no room, and the launcher of any version passes over a missing binary.
The write is tried again every 2 s.

## Cost

None, by reasoning.

## Tests

`agent.TestAnAgentThatIsWithdrawnWhileTheRecordCannotBeWrittenIsNotStartedAgain`.

## Attacked

Somebody else read the change and reran the reproduction. Nothing broke.
