# Records of data folders

## The problem

A host could not tell a service's first start from a start without its disk. Only a link in the agent's `--data` knew a named folder's place, nothing knew of an absolute one,
and `--data` is said to be disposable. The supervisor made whatever was missing, after the old program had stopped. Testers (models) had Redis serve empty and healthy in seven ways: HO1 to HO5, HO34 and M22.

## The options

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A marker file in the folder | PostgreSQL's `initdb` refuses a folder that is not empty. A marker also cannot say that a missing folder once existed. |
| An extended attribute | `cp` and `rsync` drop it unless asked, and some file systems have none. |
| A record at the controllers | A host must start its last good build without them. |
| Only the path, beside the identity | A mount point without its disk is still a folder. |
| The path, the inode, the time of creation and the mount point, beside the identity | Chosen. A host that loses its identity is another host in any case. |

The device number is left out, since it can change at a reboot. A different folder at the recorded path is accepted if it has files and its disk is mounted, so that restoring a backup needs no further step.
A copy at another place is never taken unasked: it may be older than the folder that is missing.

The agent does the search, and not the supervisor. It can then refuse before it stops anything, and a supervisor of an earlier version is simply given the real path.
No command was added. Removing the record accepts an empty start, and the refusal prints that `rm`.

## What it costs

Each start waits for a few `stat` calls, and a service's first for some synced writes. The agent must be able to write to its identity folder before it makes a new data folder.

## What is left

- A folder whose files were deleted in place looks like one that its program emptied, and is accepted.
- An absolute folder is first recorded when this version finds its program running, or starts it. A disk that is missing at that very start is not noticed.
- A home that is missing is made anew, since a home must never keep a service from starting.
