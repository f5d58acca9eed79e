package script

import (
	"testing"
)

func TestBugCN136EchoChangesDataInAScriptWithAnEscape(t *testing.T) {
	if got := run(t, `row="a\tb"; echo "$row" >/dev/null; echo "$(printf 'a\134nb')"`, Build); got != `a\nb` {
		t.Errorf("it printed %q", got)
	}
}
