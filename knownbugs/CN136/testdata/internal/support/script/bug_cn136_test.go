package script

import (
	"testing"
)

func TestBugCN136EchoChangesDataInAScriptWithAnEscape(t *testing.T) {
	if got := run(t, `echo "a\tb" >/dev/null; echo "$(printf 'a\134nb')"`, Build); got != `a\nb` {
		t.Errorf("it printed %q", got)
	}
}
