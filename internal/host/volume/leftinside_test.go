package volume

import "testing"

func TestAHostSaysWhetherProgramsHaveFilesInItsDataFolder(t *testing.T) {
	for _, inside := range []string{"/users/7.home", "/volumes/db/tables"} {
		k := newKeeper(t)
		elsewhere := t.TempDir()
		writeOrders(t, elsewhere)
		setLink(k.DataDir+"/users/8.home", elsewhere)
		setLink(k.DataDir+"/volumes/web", elsewhere)
		if k.HasFilesInDataFolder() {
			t.Error("a link is taken for the files that it leads to")
		}
		if writeOrders(t, k.DataDir+inside); !k.HasFilesInDataFolder() {
			t.Errorf("the files in %s are missed", inside)
		}
	}
}
