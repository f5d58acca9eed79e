package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestReferenceNamesEveryCommand(t *testing.T) {
	reference, err := os.ReadFile("../../../docs/CLI.md")
	if err != nil {
		t.Fatal(err)
	}
	var visit func(*cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, c := range parent.Commands() {
			name := strings.TrimPrefix(c.CommandPath(), "fleetwave ")
			if !c.Hidden && !regexp.MustCompile("(`|fleetwave )"+name+"[ `]").Match(reference) {
				t.Errorf("docs/CLI.md does not mention %s", name)
			}
			visit(c)
		}
	}
	visit(new(app).root())
}
