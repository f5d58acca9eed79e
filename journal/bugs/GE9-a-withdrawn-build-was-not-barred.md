# GE9: a build that was withdrawn with earlier settings was not barred

**Found by** `fleetwave-lab explore --days`, in virtual time, with seeds 292 and 329.

**How it showed.** New settings were rolled back in a later stage. That withdrew a newer build from the first, which then shipped again.

**Cause.** Bars were made only if the fault began with a new build.

**Fix.** Every withdrawn build is barred, unless it stands in another success. If it set out after the rollout that is being undone, and less than two minutes ago, the operator may not have seen it, and the rollback is refused with the order that undoes both.

**Cost.** A sound build can be barred for the settings that it carried. Its commits ship with the next one, or after `unbar`.

**Test.** `state.TestABuildThatIsWithdrawnWithEarlierSettingsIsBarred`
