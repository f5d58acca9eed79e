# O3. One fetch that hung stopped a service for 30 minutes

## How it showed

The git server stopped answering on one connection. No commit was seen, and `status` said "idle". With two builders, the stuck one claimed the commit and kept it.

## Cause

Every fetch had 30 minutes, and held a lock that no other work could stop waiting for.

## Fix

A fetch is ended after 30 s in which git reports no progress. Git is silent during some of its work, so each such ending doubles the next fetch's patience, up to 30
minutes. Garbage collection runs apart from the fetch, since it is always silent. Other work waits for the lock only while the fetch makes progress, and then lets its claim go. A poll that has lasted 45 s shows in `status` and `doctor`.

## Cost

By reasoning, a fetch that is rightly silent for over 30 s is repeated, and takes up to three times as long. A slow first fetch shows as a problem until it ends.

## Tests

`builder.TestAFetchThatHangsIsGivenUp`.

## Attacked

Both reproductions were run again, and the test was seen to fail without either half of the fix. It held.
