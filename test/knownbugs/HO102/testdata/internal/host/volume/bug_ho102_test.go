package volume

import (
	"os"
	"testing"
)

func TestALostLogKeepsNoProgramFromStarting(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.IdentityDir, k.DataDir)
	home := openHome(t, k)
	do(t, os.MkdirAll(home, 0o700), os.WriteFile(home+"/app.log", []byte("started"), 0o600), RecordHomes(k.DataDir), os.RemoveAll(UsersDir(k.DataDir)))
	openHome(t, k)
}
