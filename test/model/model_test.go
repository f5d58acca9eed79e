package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A size is a model with its bounds.
var (
	permits   = []string{"permit.pml"}
	flag      = []string{"permit.pml", "FLAG_CHANGES"}
	cutOff    = []string{"cutoff.pml"}
	deadline  = []string{"deadline.pml"}
	slow      = []string{"deadline.pml", "SLOW_CLOCKS"}
	fence     = []string{"deadline.pml", "FENCE", "NEVER_LATE"}
	three     = []string{"guard.pml", "CAMPAIGNS=3", "WIPES=2"}
	twoStores = []string{"guard.pml", "CAMPAIGNS=2", "STORES=2", "STORE_WIPES=1"}
	five      = []string{"guard.pml", "N=5", "CAMPAIGNS=2", "CANDIDATES=2"}
	endings   = []string{"guard.pml", "ENDINGS", "CAMPAIGNS=4", "CANDIDATES=2"}
	reboot    = []string{"reboot.pml"}
	bare      = []string{"bare.pml"}
	twice     = []string{"bare.pml", "RESTARTS=2", "ENTRIES=2"}
	members   = []string{"bare.pml", "MEMBERS", "ENTRIES=3"}
)

var flaws = map[string][]string{
	"NO_GUARD":                    three,
	"NO_FLOOR":                    three,
	"VOTES_AGAIN":                 three,
	"NO_LEAP":                     three,
	"MAJORITY_IS_ENOUGH":          three,
	"NO_STORE_FENCE":              three,
	"NO_PEER_FENCE":               five,
	"ONE_STORE_IS_ENOUGH":         twoStores,
	"WIPED_STORE_SAYS_ZERO":       twoStores,
	"ANY_LEADER_RENEWS_A_STORE":   twoStores,
	"REREADS_WHILE_FENCING_PEERS": twoStores,

	"NO_INTENT":                  endings,
	"INTENT_IS_NOT_DURABLE":      endings,
	"TRUSTS_AN_INHERITED_INTENT": endings,
	"VOUCHES_UNDER_AN_INTENT":    endings,
	"IGNORES_THE_WALL_CLOCK":     endings,

	"EVERY_PEER_IS_ENOUGH":     reboot,
	"ONE_MARK_IS_ENOUGH":       reboot,
	"BELIEVES_A_FOLLOWER":      reboot,
	"AN_EMPTY_STORE_IS_ENOUGH": reboot,
	"AWAITS_A_RETIRED_STORE":   reboot,

	"SHOWS_WITHOUT_A_DURABLE_ACCEPTANCE": bare,
	"CONFIRMS_A_COMMITTED_ROLLBACK":      bare,
	"PUBLISHES_ANY_COMMITTED_GOAL":       bare,
	"ENDS_WITHOUT_AN_INTENT":             bare,
	"TRUSTS_A_FAST_WALL_CLOCK":           twice,
	"TRUSTS_A_SLOW_WALL_CLOCK":           bare,
	"AN_OVERRULE_NEVER_ENDS":             bare,
	"FORGETS_A_RETIRED_STORE":            bare,
	"CHANGES_MEMBERS_TWICE_AT_ONCE":      members,
	"COUNTS_THE_FIRST_VOTERS":            members,

	"BELIEVES_THE_WALL_CLOCK":           slow,
	"TRUSTS_ANY_CHARGE":                 deadline,
	"TRUSTS_THE_CEILING":                deadline,
	"CEILING_OF_ANY_TERM":               deadline,
	"CEILING_COUNTS_FROM_ARRIVAL":       deadline,
	"A_LATER_FENCE_REPLACES_THE_CHARGE": fence,
	"THE_WINNER_HAS_NOT_READ_THE_FENCE": fence,
	"NEVER_EARLY":                       fence,

	"NO_CONFIRM":                   permits,
	"CONFIRMS_BEFORE_THE_ASK":      permits,
	"NO_DRAIN":                     permits,
	"NO_MARGIN_FOR_DRIFT":          permits,
	"NEW_LEADER_ASSUMES_NO_GRANTS": permits,
	"GRANTS_NOT_DURABLE":           permits,
	"GRANTS_WHILE_IN_DOUBT":        permits,
	"IGNORES_THE_NONCE":            permits,
	"IGNORES_THE_EPOCH":            permits,
	"COUNTS_FROM_ARRIVAL":          permits,

	"EXTENDS_FOR_A_CANDIDATE":          permits,
	"EXTENDED_PERMITS_DRAIN_AS_OTHERS": permits,
	"NEW_LEADER_ASSUMES_NO_EXTENSION":  permits,
	"LAST_GRANT_SETS_THE_WAIT":         permits,
	"HOST_EXTENDS_ITS_OWN_PERMIT":      permits,

	"EXTENDS_WITHOUT_THE_FLAG":       flag,
	"READS_A_LATER_LEADERS_FLAG":     flag,
	"TRUSTS_A_FLAG_THAT_MAY_BE_LOST": flag,
	"CLEARS_THE_FLAG_EARLY":          flag,

	"NO_SEARCH":        cutOff,
	"IGNORES_THE_HOLD": cutOff,
	"DEFERS_FOR_EVER":  cutOff,
}

func TestTheRulesHoldInEveryState(t *testing.T) {
	t.Parallel()
	for _, size := range [][]string{permits, flag, cutOff, deadline, slow, fence, three, twoStores, five, endings, reboot, bare, members} {
		holds(t, size)
	}
}

func TestEveryFlawIsRefuted(t *testing.T) {
	t.Parallel()
	for flaw, size := range flaws {
		refuted(t, size, flaw)
	}
}

func holds(t *testing.T, size []string) {
	t.Run(strings.Join(size, ","), func(t *testing.T) {
		t.Parallel()
		report := search(t, size, "-O1")
		if !strings.Contains(report, "errors: 0") || regexp.MustCompile(`not completed|too small`).MatchString(report) {
			t.Fatal(report)
		}
		t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
	})
}

func refuted(t *testing.T, size []string, flaw string) {
	t.Run(flaw, func(t *testing.T) {
		t.Parallel()
		report := search(t, append(slices.Clone(size), flaw), "-O0")
		violation := regexp.MustCompile(`pan:1: assertion violated.*`).FindString(report)
		if violation == "" {
			t.Fatal(report)
		}
		t.Log(violation)
	})
}

// search compiles a verifier, and returns its report.
func search(t *testing.T, size []string, optimisation string) string {
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("needs %s: apt-get install spin gcc", program)
		}
	}
	path, err := filepath.Abs(size[0])
	if err == nil {
		_, err = os.ReadFile(path) // so that go test's cache notices a change
	}
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	run := func(program string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", program, err, out)
		}
		return string(out)
	}
	var defines []string
	for _, define := range size[1:] {
		defines = append(defines, "-D"+define)
	}
	run("spin", append(defines, "-a", path)...)
	run("gcc", optimisation, "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-DMEMLIM=16000", "-o", "pan", "pan.c")
	// The bounds make every run end with its processes waiting, and -E allows that.
	return run("./pan", "-E", "-n", "-w22")
}
