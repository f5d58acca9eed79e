# Finds in the fixes to settings, secrets, gates and build scripts

| Id | Kind | Showed at | Steps | Expected | Got | Promise | Cause |
|---|---|---|---|---|---|---|---|
| TR82 | regression | 13d06361 | A subshell waits for each job with `wait -n`. Or a `<(...)` whose failure is handled fails late (`CASE=late`). | It ships. | A sound commit fails. | D40 | Marks are left for `outer.bash`. |
| TR83 | regression | 13d06361 | `if [ -n "$(cd dir && grep ...)" ]` finds nothing. | It ships. | A sound commit fails. | D40 | Searches and probes are not looked for behind `&&`. |
| TR87 | wrong words | 13d06361 | A force push removes the commit that is in its first wave. | `status` is right. | It says that the fleet stays as it is, while the commit goes to every host. | SERVICE-FILE: force pushes | A doubt stops no running rollout. |

## Leads

- `if [ -n "$(find . | xargs lint)" ]` hides a failure of `lint`, since a pipeline that begins with a lookup is a probe. Seen only with the script's wrapper by itself, at 13d06361 and f01be174.
- In the same way, `if [ -z "$(f)" ]` fails at 13d06361 if `f` is one `grep` that finds nothing.
- `'$PORT'` in single quotes is no longer filled in. A rollback can return to settings that have it, whatever the newest file says.
- `free` of a commit that was rolled back raises the floor to the head, which may hold up approved releases at gates.
- After `ship --build` of an older build, `hold` queues the later commits again, and the train may replace that build unasked.
- A `source.output` that is a link now ships under the link's name, which breaks a command that uses the target's.
- `ship` goes without its check for later orders if its first call fails with anything but "unavailable".
- Not tried: a rolling upgrade from 0.3.0, `keep` with stages or lost secrets, and the changes to access and sign-in.
