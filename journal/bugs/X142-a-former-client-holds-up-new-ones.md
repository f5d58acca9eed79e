# X142. A client of a former port made every attempt to hand over hold up new clients

Fixed. The fix of [X99](X99-a-change-of-address-drops-waiting-clients.md) made it likely, and the attack on that found it.

## How it showed

A service had moved to another port, and an idle client was still connected to the former one. Each time that the supervisor tried to give way to another, new clients waited for a second, and the attempt failed.

## Cause

Before it pauses its fronts, a supervisor makes sure that the present clients leave. It looked for them only on the ports of the fronts that were still open.

## Fix

It looks on the ports of closed fronts too (`supervisor.formerPorts`).

## Test

`supervisor.TestNewClientsDoNotWaitForAClientThatStaysAtAFormerAddress`.

## Attacked

Somebody else read the fix for lost requests and leaks, and found none. No new case was run.
