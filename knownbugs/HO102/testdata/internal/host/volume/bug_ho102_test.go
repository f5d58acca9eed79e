package volume

import (
	"os"
	"testing"
)

func TestALostLogKeepsNoProgramFromStarting(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.IdentityDir, k.DataDir)
	do(t, os.WriteFile(openHome(t, k)+"/app.log", []byte("started"), 0o600), RecordHomes(k.DataDir), os.RemoveAll(UsersDir(k.DataDir)))
	openHome(t, k)
}
