# CN119. Two logins at once locked a machine out

Found by a tester (a model), in "connectors-3".

## How it showed

The folder had one's key and the other's certificate, and `login` would not replace it.

## Cause

The two files were replaced with no lock.

## Fix

A session is saved under the folder's lock, and a reader that fails tries again under it. The certificate is written first, and `login` replaces any folder with a session's certificate.

## Cost

After a killed `login`, commands fail until the next, which needs the fleet's address.

## Tests

`identity.TestSessionsThatAreSavedAtOnceLeaveOneThatLoads`.
