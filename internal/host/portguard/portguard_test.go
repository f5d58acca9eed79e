package portguard

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func open(t *testing.T, dir string) *Table {
	if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	table, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(table.Close)
	return table
}

func expectClaimed(t *testing.T, table *Table, want ...int) {
	t.Helper()
	got := slices.DeleteFunc([]int{1, 2, 3, 4}, func(port int) bool { return table.ports.Lookup(keyOf(port), new(uint64)) != nil })
	if !slices.Equal(got, want) {
		t.Errorf("the ports %v are claimed, want %v", got, want)
	}
}

func TestClaimsAreSharedAndLastingOnesOutliveAReboot(t *testing.T) {
	dir := t.TempDir()
	first, second := open(t, dir), open(t, dir)
	claim := func(table *Table, owner string, lasting, passing []int) {
		if err := table.Claim(owner, lasting, passing); err != nil {
			t.Fatal(err)
		}
	}
	claim(first, "a", []int{1}, []int{2})
	claim(second, "b", []int{1, 3}, []int{4})
	expectClaimed(t, first, 1, 2, 3, 4)
	claim(second, "b", nil, nil)
	expectClaimed(t, first, 1, 2)

	// After a reboot, the recorded id may be that of another map.
	other := t.TempDir()
	claim(open(t, other), "c", []int{4}, nil)
	record, _ := os.ReadFile(filepath.Join(other, mapRecord))
	if err := os.WriteFile(filepath.Join(dir, mapRecord), append(record[:len(record)-2], "?\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	expectClaimed(t, open(t, dir), 1)
}

func TestATableStaysSharedAfterItsFolderWasRemoved(t *testing.T) {
	dir := t.TempDir()
	first, second := open(t, dir), open(t, dir)
	if err := errors.Join(first.Claim("a", nil, []int{1}), os.RemoveAll(dir), second.Reopen(), first.Reopen()); err != nil {
		t.Fatal(err)
	}
	if err := open(t, dir).Claim("b", nil, []int{2}); err != nil {
		t.Fatal(err)
	}
	expectClaimed(t, first, 1, 2)
}
