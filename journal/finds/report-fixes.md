# Finds in the fixes of the core and of reports

## CO101, CO104. A host that a restore forgot never comes back on record

- **Steps:** enrol a host after the backup, and restore. In CO101 it is off, and repeats its enrolment as it boots. In CO104 its agent restarts before it has reached a controller.
- **Expected:** it comes back by itself. **Got:** it runs new builds uncounted, and `hosts revoke` knows no such node.
- **Promise:** PRODUCTION, Backup and restore; B5. Forms of M23.
- **Cause:** `renewAfterRestores` takes a restore in the saved member list as dealt with.
- **Showed:** 2 of 2 each. Gone with "Let a forgotten host come back after a restart too".
- **Left:** CO101's `CASE=released`, 2 of 2, once with that fix. An agent of 0.3.0 does not renew after a restore, though the changelog says not to enrol newer hosts again.

## Leads, only read

- A store of 0.3.0 counts no marks, so `restore` cannot tell that it still hears a leader.
- A detour is not left when the direct path heals, so a short cut can cost a handover.
- CO76's gate should open for the next release, whose ending already names the silenced hosts as ignored.
- `history --limit` above the server's limit is cut in silence.
- Taking `auto_merge` out of a file leaves an open revert set to merge, also in a freeze.
