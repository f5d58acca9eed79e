# HO75. The `http` front hid the reset of an upgraded connection

**Found by** a tester (a model), in "stop-fixes".

**How it showed.** A program reset a stream after a 101, and the client read an orderly end.

**Cause.** `ReverseProxy` closes both sides in order, whatever ended the copy.

**Fix.** Both sides end as those of the `tcp` front do. See [PR2](PR2-a-cut-answer-looked-whole.md).

**Cost.** That of PR2.

**Test.** That of PR2.
