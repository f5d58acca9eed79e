# CN116: the `http` front turned a reset into an orderly end

**Found by** a tester (a model), in "connectors-3".

**How it showed.** A program reset its connection in mid-answer. curl, behind nginx, saved half of an export and exited with 0.

**Cause.** The proxy closed an HTTP/1.0 or upgraded connection in the ordinary way.

**Fix.** That of PR2, in 5919dc3b: a cut ends in a reset. The tester's script no longer showed it there.

**Cost.** None of its own.

**Test.** The tester's script, and PR2's.
