# HO24. Other services could read a data folder that existed already

**Found by** a tester (a model), in "hosts".

**How it showed.** A mount point kept the mode 0755, and another service read Redis's file.

**Cause.** A hand-over changed the owner and not the mode.

**Fix.** Each start takes away the rights of others. Sticky folders, and folders with files that are root's and stay so, are left alone: they may be such as `/tmp`.

**Cost.** A reader outside the service needs the folder's group or an access control list.

**Test.** `TestTheFilesOfEveryFormerUserAreHandedOver` in internal/host/supervisor.
