# The work that was set aside after 0.3.0

CI refused three submissions that came after a4cc6e51, each for [one flaky test](flaky-tests.md#the-three-tests-that-ci-refused-after-030). Their commits were lost, and their tree survived.
**Its tip is 0a591e6a.** The next commit, 50d7df4e, takes the tree back to a4cc6e51, since only fixes are wanted for now. Read its journal with `git show 0a591e6a:journal/README.md`.
