# CS9: held settings went out on the old build after a rollback in a later stage

**Found by** a tester (a model).

**How it showed.** They had shipped with their build, and a flag was set. When the build was withdrawn the flag went out again, with the held settings in it.

**Cause.** A change stores the whole run section.

**Fix.** When a held file waits again, so do the later files that have any of it. The variables that those had changed go out by themselves.

**Cost.** Other settings of those later files wait for the next build too.

**Test.** `state.TestHeldSettingsStayHeldWhenTheirBuildIsWithdrawn`
