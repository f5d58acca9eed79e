package deploy

import (
	"path/filepath"
	"testing"
)

func TestTheCIRecipeTakesNoLaterRefusalForTheFateOfAnEarlierTry(t *testing.T) {
	recipe, _ := filepath.Abs("ci-ship.sh")
	runScript(t, `
		mkdir bin empty
		printf '#!/bin/sh\nread code; exit $code' >bin/fleetwave
		chmod +x bin/fleetwave
		export PATH=$PWD/bin:$PATH FLEETWAVE_CREDENTIALS=$(tar -C empty -cz . | base64 -w0)
		after() { printf '%s\n' "$@" | "$RECIPE" out app 1 && echo 0 || echo $?; }
		test "$(after 5 4 4) $(after 5 4 0) $(after 5 3) $(after 4)" = '5 0 3 4'`, "fleetwave", "RECIPE="+recipe)
}
