# The operator's tools, second search

## Leads
These were only read.
- The package's unit drains with the package's binary, so a host that got its agent by `upgrade` should still give up on a saving program after ten minutes.
- A purge deletes the records of data folders too, which should lead to OP28.
- Enrolling again drops `hosts allow-leave`, and a host that was retired while excluded returns excluded.
- Not tried, of the earlier leads: OP2 after an expiry, webhooks of a controller that was added in a rotation, uploads and `limits`, and `FleetwaveHostsTroubled`. The units were not run under systemd.
