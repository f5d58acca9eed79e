# HO22. An upgrade took down a release whose check redirects to a login page (also SE30)

**Found by** a tester (a model), in "hosts".

**How it showed.** It had succeeded under 0.2.0, and never got ready after an upgrade and a reboot.

**Cause.** A refusal by the page that a redirect led to counted as a plain failure.

**Fix.** A 4xx after a redirect proves nothing, like the redirect itself: it fails a candidate, and not a release that has succeeded. A 5xx still fails both. A check also keeps cookies across its redirects, which was a part of K56.

**Cost.** None.

**Test.** `TestWhatTheTargetOfARedirectShows` in internal/host/health.
