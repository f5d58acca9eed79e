package cli

import (
	"strings"
	"testing"
)

func TestTablesFitTheScreenAndLoseNoProse(t *testing.T) {
	t.Setenv("COLUMNS", "")
	const command = "`fleetwave logs program search --failing`"
	prose := strings.Repeat("the build failed on two hosts; ", 8) + "see " + command + " " + strings.Repeat("x", 150)
	for columns := range 9 {
		for _, cell := range []string{"a", "0123456789ab", strings.Repeat("é", 60)} {
			tab := newTable()
			row := []any{"a-long-name-for-a-host"}
			for range columns {
				row = append(row, cell)
			}
			tab.add(append(row, prose)...)
			for _, line := range tab.lines() {
				if width(line) > defaultColumns {
					t.Errorf("with %d columns of %q, a line has %d characters:\n%s", columns, cell, width(line), tab)
				}
			}
			squeeze := func(s string) string { return strings.Join(strings.Fields(s), "") }
			if text := tab.String(); !strings.HasPrefix(text, "a-long-name-for-a-host") || !strings.HasSuffix(squeeze(text), squeeze(prose)) {
				t.Errorf("with %d columns of %q, something is lost:\n%s", columns, cell, text)
			}
			if columns == 0 && !strings.Contains(tab.String(), command) {
				t.Errorf("the command is broken over lines:\n%s", tab)
			}
		}
	}
}
