# Finds in the fixes of orders and settings

## OR68. A later stages verdict moves the port back (form of OR46)

A build has succeeded in the first stage on a new port, and fails in the next. The verdict takes the first stage back to the former port too.
Right: the first stage keeps its port, as it keeps its data. In the control the build does not fail.

- Script: `OR68-a-later-stages-verdict-moves-the-port-back.py`
- Promise: going back never moves a port.
- Cause: `withDataOf` keeps only the data.
- Showed 3 of 3 times, last on 45accef2. The control passes. It also shows on a4cc6e51.
