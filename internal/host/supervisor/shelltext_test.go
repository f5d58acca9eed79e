package supervisor

import (
	"slices"
	"testing"
)

func TestVariablesAreNotFilledIntoAShellsText(t *testing.T) {
	const text = `DATA="$DATA/v2"; exec ./app "$DATA"`
	got := spec{filledIn: map[string]string{"DATA": "/data"}}.command([]string{"/bin/sh", "-c", text, "$DATA"}).Args
	if !slices.Equal(got, []string{"/bin/sh", "-c", text, "/data"}) {
		t.Errorf("the arguments are %q", got)
	}
}

func TestAStoredReleaseKeepsAVariableThatIsInSingleQuotes(t *testing.T) {
	got := spec{filledIn: map[string]string{"DATA": "/data"}}.command([]string{"/bin/sh", "-c", "exec ./app '$DATA'"}).Args
	if got[2] != "exec ./app '/data'" {
		t.Errorf("the arguments are %q", got)
	}
}

func TestAPortIsNotFilledIntoAnImagesOwnVariables(t *testing.T) {
	got := environment(map[string]string{"IMAGE": "${PORT}", "FILE": "${PORT}"}, map[string]string{"FILE": "${PORT}"}, map[string]string{"PORT": "80"})
	if want := []string{"FILE=80", "IMAGE=${PORT}", "PORT=80"}; !slices.Equal(got, want) {
		t.Errorf("the program gets %q", got)
	}
}
