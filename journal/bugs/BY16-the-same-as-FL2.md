# BY16. A new leader said that a host had missed a rollback which it obeyed

Fixed. Found by a tester (a model), in "bytes". It is [FL2](FL2-a-new-leader-forgot-who-was-back.md), which has its cause, fix and test.
