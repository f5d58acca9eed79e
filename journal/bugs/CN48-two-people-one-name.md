# CN48: a provider that was added at the top gave two people one name

**Found by** a tester (a model), in "connectors".

**How it showed.** A partner's account and an employee's appeared in `audit` under one address.

**Cause.** Plain addresses go to the first provider of people, whichever that is.

**Fix.** A file that puts another before it is refused. Ending the sessions instead would still give the partner the employee's past.

**Cost.** None.

**Test.** `TestAccessThatWouldMisnameOrLockOutPeopleIsRefused`
