package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// defaultRevertAfter outlasts most outages that only one commit feels, and gives an author time for a fix.
const defaultRevertAfter = 10 * time.Minute

// TreeID returns the digest by which builds, claims and results of a tree are keyed.
func TreeID(tree *api.Tree) string {
	sum := sha256.Sum256([]byte(tree.GetCommit() + " without " + strings.Join(tree.GetWithout(), " ")))
	return hex.EncodeToString(sum[:12])
}

// HoldsCommits reports whether a source lets trains leave commits out. That takes builds of trees that are not on the branch,
// which a team's own CI does not make.
func HoldsCommits(src *api.Source) bool {
	return src.GetBuildCommand() != "" && (src.Hold || src.OnCulprit == api.Source_ON_CULPRIT_REVERT)
}

// RevertAfter returns how long a commit must have been failing before it is reverted. If the train waits for the commit, and a person
// has to merge the revert, there is no reason to put off proposing it.
func RevertAfter(src *api.Source) time.Duration {
	switch {
	case src != nil && src.RevertAfterMs != nil:
		return Millis(src.GetRevertAfterMs())
	case HoldsCommits(src):
		return defaultRevertAfter
	}
	return 0
}

// ShortIDs lists commits for a message.
func ShortIDs(ids []string) string {
	short := make([]string, len(ids))
	for i, id := range ids {
		short[i] = Short(id)
	}
	return strings.Join(short, ", ")
}

// Losses says what a trial has shown, as in "failed 4 of 4 rounds that the branch without it passed".
func Losses(t *api.Trial) string {
	rounds := fmt.Sprintf("%d of %d rounds", t.GetLosses(), t.GetLosses()+t.GetPasses())
	if t.GetLosses()+t.GetPasses() == 1 {
		rounds = "a round"
	}
	if !t.GetOnHosts() {
		return "failed to build in " + rounds + " in which the branch without it built"
	}
	return "failed " + rounds + " that the branch without it passed"
}

// ProbeSuffix ends the id of a job whose build only shows where to look for a fault, and never ships.
const ProbeSuffix = "/probe"

// RepeatSuffix ends the id of a job that builds the suspect of a round alone, while another builder builds it beside the control.
const RepeatSuffix = "-repeat"
