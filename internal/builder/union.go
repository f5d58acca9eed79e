package builder

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// Git's driver for merge=union keeps the lines of both sides of a conflict. If one side removes a line and the other adds one beside it,
// the removed line so comes back, and a change that was to be taken out stays in. Merges in the mirror therefore run this program as the
// driver. It joins what both sides have added, keeps every removal, and calls anything else a conflict.

// unionVariable makes this program the driver. Its arguments are then the files with the base, ours and theirs.
const unionVariable = "FLEETWAVE_MERGE_UNION"

// markerSize is so large that no ordinary line passes for the marker of a conflict.
const markerSize = 97

func init() {
	if os.Getenv(unionVariable) == "" || len(os.Args) != 4 {
		return
	}
	if err := mergeUnion(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// withOwnUnion returns an account whose git runs this program for merge=union. It names the running one, since an upgrade replaces the file.
func withOwnUnion(a account) (account, error) {
	pid, err := os.Readlink("/proc/self")
	return a.with("GIT_CONFIG_PARAMETERS='merge.union.driver=" + unionVariable + "=1 /proc/" + pid + "/exe %O %A %B'"), err
}

// mergeUnion leaves its result in the file ours.
func mergeUnion(base, ours, theirs string) error {
	marked, err := exec.Command("git", "merge-file", "--stdout", "--diff3", fmt.Sprint("--marker-size=", markerSize), ours, base, theirs).Output()
	if exit, exited := errors.AsType[*exec.ExitError](err); err != nil && (!exited || exit.ExitCode() < 0 || exit.ExitCode() > 127) {
		return err // Lower codes count the conflicts.
	}
	merged, endsInConflict, err := resolveUnions(string(marked))
	if err != nil {
		return err
	}
	before, err := os.ReadFile(ours)
	if err != nil {
		return err
	}
	if endsInConflict && len(before) > 0 && before[len(before)-1] != '\n' { // Git has added one before each marker.
		merged = strings.TrimSuffix(strings.TrimSuffix(merged, "\n"), "\r")
	}
	return os.WriteFile(ours, []byte(merged), 0o600)
}

// resolveUnions resolves each conflict that is marked in a text.
func resolveUnions(marked string) (merged string, endsInConflict bool, err error) {
	// Each part ends at its marker.
	const outside, ours, base, theirs, markers = 0, 1, 2, 3, "<|=>"
	var parts [len(markers)][]string
	in := outside
	for line := range strings.Lines(marked) {
		if endsInConflict = strings.HasPrefix(line, strings.Repeat(markers[in:in+1], markerSize)); !endsInConflict {
			parts[in] = append(parts[in], line)
		} else if in = (in + 1) % len(markers); in == outside {
			united, clean := unite(parts[base], parts[ours], parts[theirs])
			if !clean {
				return "", false, errConflict
			}
			parts = [len(markers)][]string{outside: append(parts[outside], united...)}
		}
	}
	return strings.Join(parts[outside], ""), endsInConflict, nil
}

// unite makes both sides' changes to some lines. That is not clean if one side has replaced a line which the other has removed, or
// replaced in another way.
func unite(base, ours, theirs []string) (united []string, clean bool) {
	if len(base)*max(len(ours), len(theirs)) > maxComparisons {
		return nil, false
	}
	ourKept, ourAdded := align(base, ours)
	theirKept, theirAdded := align(base, theirs)
	var ourNew, theirNew []string // what stands in the place of the lines that each is removing
	from := 0                     // the first place after the last line that both keep
	for i := range len(base) + 1 {
		if i == 0 || ourKept[i-1] {
			ourNew = ourAdded[i]
		}
		if i == 0 || theirKept[i-1] {
			theirNew = theirAdded[i]
		}
		switch {
		case i == len(base) || ourKept[i] && theirKept[i]:
			united = append(united, joinAdditions(ourAdded[from:i+1], theirAdded[from:i+1])...)
			united = append(united, base[i:min(i+1, len(base))]...)
			from = i + 1
		case !ourKept[i] && !theirKept[i] && !slices.Equal(ourNew, theirNew):
			return nil, false
		}
	}
	return united, true
}

// joinAdditions takes what each side has added at some consecutive places. If one has all that the other has, it is not added twice.
func joinAdditions(ours, theirs [][]string) (joined []string) {
	switch allOurs, allTheirs := slices.Concat(ours...), slices.Concat(theirs...); {
	case hasAll(allOurs, allTheirs):
		return allOurs
	case hasAll(allTheirs, allOurs):
		return allTheirs
	}
	for i := range ours {
		joined = slices.Concat(joined, ours[i], theirs[i])
	}
	return joined
}

// maxComparisons bounds the memory that align takes.
const maxComparisons = 16 << 20

// align says which lines of a base a side has kept, and which it has added before each of them and at the end. Lines that replace others
// come before the first of those.
func align(base, side []string) (kept []bool, added [][]string) {
	// common[i][j] is the length of the longest common subsequence of base[i:] and side[j:].
	common := make([][]int32, len(base)+1)
	for i := len(base); i >= 0; i-- {
		common[i] = make([]int32, len(side)+1)
		for j := len(side) - 1; j >= 0 && i < len(base); j-- {
			if common[i][j] = max(common[i+1][j], common[i][j+1]); base[i] == side[j] {
				common[i][j] = common[i+1][j+1] + 1
			}
		}
	}
	kept, added = make([]bool, len(base)), make([][]string, len(base)+1)
	for i, j := 0, 0; j < len(side); {
		switch {
		case i < len(base) && base[i] == side[j]:
			kept[i], i, j = true, i+1, j+1
		case common[i][j+1] == common[i][j]:
			added[i], j = append(added[i], side[j]), j+1
		default:
			i++
		}
	}
	return kept, added
}

// hasAll reports whether some lines have others among them, in their order.
func hasAll(lines, wanted []string) bool {
	for _, line := range lines {
		if len(wanted) > 0 && line == wanted[0] {
			wanted = wanted[1:]
		}
	}
	return len(wanted) == 0
}
