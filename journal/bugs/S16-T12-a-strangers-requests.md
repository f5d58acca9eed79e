# S16 = T12. A stranger got a sound build barred, or its commit reverted

Partly fixed: a request still counts if its harm is in a header, the body or a part of the URL that varies, if it is slow or crashes the program, or if the host has had no traffic.

## How it showed

Every build answered `/boom` with a 500. A stranger sent that only to the hosts that served the new build. In a wave the build was barred, and on canaries its commit was reverted.

## Cause

Every 5xx counted, whether or not the other side would have served that request.

## Fix

Each supervisor keeps a tree of the requests that its service's programs have answered with a status below 400: the method, and then the parts of the URL (`proxy/repertoire.go`). A failure is not
counted if its request leaves the tree at a place that fewer than one in twenty requests have left in a new way. So ids and names in URLs hide no failures, and a build that fails what the stable one
serves is caught as before. When in doubt a failure counts: where the tree is full, and for a release that began before the host had served 50 requests.

## What is left

A stranger who finds an ordinary URL that fails with some header or body looks, in the counts, just like a build that fails a share of its ordinary requests, which must be reverted.
A stranger can also teach the tree, where a program answers every URL with a 200. Two other ways were considered, and not built:

- To leave out a client that alone has failures hides a build that breaks one caller, and a second address defeats it.
- Only the parent's answer to the very same request tells the two apart. The parent does not run on that host, and a request that is not a GET cannot safely be sent twice.

## Cost

By reasoning: a request that is served takes one more lock and at most seven look-ups. The tree has at most 16,384 places, which is about 3 MB. A new endpoint that fails from its first request
no longer counts against its build. A new supervisor starts with an empty tree.

## Tests

`proxy.TestAFailureCountsOnlyIfEarlierProgramsHaveServedSuchRequests` and the two tests beside it, and `stranger-at-a-trial` and `stranger-in-a-wave` in `check/trains`.
