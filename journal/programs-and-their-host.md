# Three things that a program gets from its host

## Mounts of one file

`useradd` replaces `/etc/passwd`, and the kernel then drops every mount over it. `whoami` failed in all three programs of the test, and they stayed healthy. In a container the opposite happens: the mount keeps the old file.

| Option | Why not, or why |
|---|---|
| An overlay on all of `/etc` | Changes to a lower layer are undefined, so `resolv.conf` could go stale instead. |
| Really add the user | It changes the machine, and must be undone. It does nothing for containers. |
| A copy that is rewritten in place | Readers see half a file, and a writable mount would not reach the host. |
| **Mount again from the supervisor** | One way for all cases. |

A lost mount wakes a `poll` on the program's list of mounts, so the name is missing for milliseconds. A replaced source gives no such event, and is looked for each second. inotify would need
an instance for each service, and the default limit is 128. Nothing can be mounted over a deleted file, so the old mount goes first, and for some microseconds the container sees what lies under it.
The program's own links choose the place, so only regular files and sockets outside `/proc` and `/sys` are touched.

## File times

After a rollback files had older times, Python's file server answered 304, and the client kept the bad page.

| Option | Why not, or why |
|---|---|
| One time for each build, the same on all hosts | It is still older after a rollback. |
| Touch every file at each start | Clients would fetch unchanged files again. A changed ctime also makes the host read the whole build before its next start. |
| **Touch a file that differs from the last build's, and is not newer** | An ordinary rollout touches nothing. |

A host that never ran the bad build touches nothing, and can still answer 304 to a client that another host has served. Only validators made from the contents cure that.
A build that is frozen as a read-only file system cannot be touched, and will need its times set as it is mounted.

## `$PORT`

With outgoing ports widened to 65535, 2 of 84 starts lost their port between the draw and the program's `bind`.

| Option | Why not, or why |
|---|---|
| Draw below the range | With the common `1024 65535` there is no room, and lower ports are other services' fixed ones. |
| Hold the port with a bound socket | A program that does not set `SO_REUSEADDR` could not bind it. |
| `ip_local_reserved_ports` | It changes a setting of the machine, and needs root. |
| **Draw above the range if there is room, and otherwise the parity that `connect` avoids** | Nothing is changed. A port can still go to a `bind` to port 0, and the start is then tried again, as before. |
