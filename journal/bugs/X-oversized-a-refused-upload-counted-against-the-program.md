# X-oversized. An upload that the program refused was sometimes counted against it

## How it showed

On a busy machine, the case "an oversized body" of `proxy.TestAClientsMistakeIsNotCountedAgainstTheProgram` failed 3 times in 300.

## Cause

A program that hangs up is excused if it has stopped reading the body. The front sends the headers first, and took that to be so only
if it had begun to read the body from the client. A quick program could hang up in between.

## Fix

When a request of HTTP/1 gets no answer, the front waits for its sender to finish before it judges.

## Cost

By reasoning: if the program hangs up while the client is pausing in its upload, the 502 comes up to 0.5 s later.

## Tests

`proxy.TestAnOversizedBodyIsNotCountedIfTheProgramHangsUpBeforeItsFirstByte`.

## Attacked

Somebody else read the fix, and found no fault. Nothing was run beyond its tests.
