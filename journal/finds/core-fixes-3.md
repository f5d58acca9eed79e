# Fixes of state, third test: secrets, rollbacks, restores and copies

Found by a tester (a model). "Before" is 857423b8.
All have a mend since. That of CO176 has not been confirmed on real processes: it forgets a copy after a minute, and the script waited only 45 s, which is now 120 s. CO170, CO171 and CO173 went with the undoing of hosts that are ahead, and CO177 with that of the wait of M44. CO175 went with the undoing of its refusal.

