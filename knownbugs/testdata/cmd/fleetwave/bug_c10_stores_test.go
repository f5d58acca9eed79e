package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestTheStoresDoNotVouchForAFleetThatWasFoundedByMistake(t *testing.T) {
	script := filepath.Join(t.TempDir(), "vouched-by-mistake.txtar")
	if err := os.WriteFile(script, []byte(vouchedByMistake), 0o600); err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, scriptParams(script))
}

const vouchedByMistake = `# Controllers that have founded a fleet by mistake do not take the old one over when its stores vouch for them.
fleet
fleetwave apply idle.yaml
fleetwave ship v1 --service idle
halt controller-us-east controller-eu-west controller-ap-south store-us-east store-eu-west relay-us-east relay-eu-west relay-ap-south
cp fleet/data/store-us-east/witness/mark mark
forget-past controller-us-east controller-eu-west controller-ap-south

# Their term comes to be higher than the one in the marks.
restart controller-us-east controller-eu-west controller-ap-south
eventually '^fw1' fleetwave token create --role host
halt controller-us-east controller-eu-west controller-ap-south
restart controller-us-east controller-eu-west controller-ap-south
eventually '^fw1' fleetwave token create --role host
halt controller-us-east controller-eu-west controller-ap-south
restart controller-us-east controller-eu-west controller-ap-south
eventually '^fw1' fleetwave token create --role host
halt controller-us-east controller-eu-west controller-ap-south

# Two of them are rebooted, and hear of the stores.
exec sh -c 'rm $MEMORY/*'
exec sh -c 'for c in fleet/identities/controller-*; do cp fleet/identities/store-us-east/roster.pem $c; done'
restart store-us-east store-eu-west controller-us-east controller-eu-west
exec sleep 15
cmp mark fleet/data/store-us-east/witness/mark

-- idle.yaml --
name: idle
run: {command: sleep 600}
-- v1/file --
1
`
