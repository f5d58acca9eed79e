# The core, third test: trains, stages, holds and pauses

## Leads

These were only read.

- CO84 may need no operator: a builder's report that frees a suspect also goes to the log at once, and changes a commit's build.
- The catalogue waits only for deletions to be durable. A rollback that is then lost may have removed the stable build, if ten newer builds exist.
