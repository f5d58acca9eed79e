# DB34, DB35: buttons that the fleet refused, and cards that could not be read

**Found by** a tester (a model).

**How it showed.** Roll back was offered for a single run and for a secret's rollout, and Restart for data and single runs. Freeze was disabled during a freeze of the fleet (DB34). A pin's reason was 27 pixels wide, and pinned hosts were shown as merely healthy (DB35).

**Cause.** The buttons knew only programs. The cards were tables of four columns in the narrow half of the page.

**Fix.** Those buttons are disabled. During a secret's rollout, Roll back is about the build. A rollback or an abort whose preview is refused says so, and cannot be given. Pins and tryouts are lists, and hosts are marked by new fields of `HostService`.

**Cost.** None.

**Test.** The tests in `previews_test.go`, in Chromium.
