# HO104. `chmod` did nothing in a comparison

**Found by** a tester (a model), in "host-fixes-2". The fix of [M33](M33-a-comparison-changed-the-controllers-files.md) caused it, and was undone. Its script is the test.
