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

// unite makes both sides' changes to some lines, provided that one side has only added lines before or after them.
func unite(base, ours, theirs []string) (united []string, clean bool) {
	inOurs, inTheirs := indexOfRun(ours, base), indexOfRun(theirs, base)
	switch onlyAdditions := inOurs >= 0 && inTheirs >= 0; {
	case onlyAdditions && indexOfRun(ours, theirs) >= 0:
		return ours, true
	case onlyAdditions && indexOfRun(theirs, ours) >= 0:
		return theirs, true
	case inTheirs >= 0:
		return slices.Concat(theirs[:inTheirs], ours, theirs[inTheirs+len(base):]), true
	case inOurs >= 0:
		return slices.Concat(ours[:inOurs], theirs, ours[inOurs+len(base):]), true
	}
	return nil, false
}

// indexOfRun returns where some consecutive lines begin among others, or -1.
func indexOfRun(lines, run []string) int {
	for i := 0; i+len(run) <= len(lines); i++ {
		if slices.Equal(lines[i:i+len(run)], run) {
			return i
		}
	}
	return -1
}
