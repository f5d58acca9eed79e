package fleet

import "github.com/fleetwave/fleetwave/api"

// Accusation says why a commit is blamed, in words that anybody who can read its repository may see. Unlike Commit.CulpritBecause it
// quotes nothing that a program, a build or a check has printed, since that may contain a secret.
func Accusation(c *api.Commit) string {
	because := "it is the likely culprit"
	if t := c.GetTrial(); t.GetLosses() > 0 && t.OnHosts {
		because = "it " + Losses(t)
	} else if t.GetLosses() > 0 {
		because = "it broke the build: it " + Losses(t)
	}
	if len(c.GetOtherCandidates()) > 0 {
		because += ". The fault may instead have begun in a commit that has no build: " + ShortIDs(c.OtherCandidates)
	}
	return because
}
