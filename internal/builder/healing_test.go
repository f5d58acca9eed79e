package builder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFetchThatFillsTheDiskLeavesItFree(t *testing.T) {
	for name, files := range map[string]int{"loose objects": 10, "a pack": 200} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := w.builder(Config{DataDir: smallDisk(t, 24)})
			m, first := w.mirror(b), w.script("echo fine > out")
			w.catchUp(b)
			for i := range files {
				noise := make([]byte, 30<<20/files)
				rand.Read(noise)
				w.write(fmt.Sprint(i), string(noise))
			}
			w.commit("too large")
			if _, err := m.fetch(t.Context(), w.service.Source); err == nil || sizeOf(m.dir) > 1<<20 {
				t.Fatalf("the mirror has %d bytes after the error %v", sizeOf(m.dir), err)
			}
			w.git("reset", "--hard", first)
			later := w.commit("later")
			w.until("a fetch", func() bool { tip, _ := m.fetch(t.Context(), w.service.Source); return tip == later })
		})
	}
}

func TestACommitWhoseFetchHasBrokenOffIsFetchedAgain(t *testing.T) {
	w := newWorld(t)
	w.script("cp fix out")
	w.git("checkout", "-b", "urgent")
	w.write("fix", "fixed")
	fix, b := w.commit("fix"), w.builder(Config{})
	m, blob := w.mirror(b), w.git("rev-parse", "HEAD:fix")
	if err := errors.Join(m.obtain(t.Context(), w.service.Source, fix), os.Remove(filepath.Join(m.dir, "objects", blob[:2], blob[2:]))); err != nil {
		t.Fatal(err)
	}
	m.answers.forget()
	w.expectOutcome(b, fix, "built: fixed")
}

func TestABuildHasTheTagsThatWerePushedBeforeItBegan(t *testing.T) {
	w := newWorld(t)
	b, commit := w.builder(Config{}), w.script("git describe --tags --always > out")
	w.catchUp(b)
	w.git("tag", "-a", "-m", "a release", "v1")
	w.expectOutcome(b, commit, "built: v1")
	if w.mirror(b).lacksTags(t.Context(), w.service.Source) {
		t.Error("every build fetches")
	}
}

func TestForbiddenRepositoriesDoNotTakeTheTurnsOfAnother(t *testing.T) {
	for _, forbidden := range []int{1, 2 * refusalsToSuspectLogin} {
		synctest.Test(t, func(t *testing.T) {
			var r refusals
			for range 300 {
				time.Sleep(time.Second)
				for i := range forbidden {
					r.try(remoteOf(fmt.Sprintf("https://bot:token@git.example.com/%d.git", i)), func() error { return errRefused })
				}
			}
			if err := r.try(remoteOf("https://bot:token@git.example.com/web.git"), func() error { return nil }); err != nil {
				t.Errorf("beside %d forbidden repositories: %v", forbidden, err)
			}
		})
	}
}

func TestLFSConfigMayNameTheServerOfTheRemote(t *testing.T) {
	needLFS(t)
	w := newWorld(t)
	other := w.site("")
	w.commitFile(".lfsconfig", "[remote \"origin\"]\nlfsurl = "+other.url+"/lfs\n")
	w.commitFile(".gitattributes", "*.bin filter=lfs\n")
	w.commitFile("model.bin", other.store("model\n"))
	w.service.Source.Lfs = fetch
	w.expectOutcome(w.builder(Config{}), w.script("cp model.bin out"), "built: model")
}

func TestAMergeThatIsIgnoredNeedsNoHeldCommit(t *testing.T) {
	for _, shared := range []string{"NEWS", "app/version"} {
		t.Run(shared, func(t *testing.T) {
			w := newRevertWorld(t)
			w.service.Source.Paths = []string{"app"}
			w.git("checkout", "-b", "topic")
			w.commitFiles(shared, "2", "billing/main", "new")
			w.git("checkout", "main")
			held := w.job(w.commitFiles(shared, "2", "app/bad", "bad")).Culprit
			w.mergeAs("Bot", "topic")
			if _, err := w.mirror(w.builder(Config{})).without(t.Context(), w.service.Source, w.change("app/sound", "sound"), []*api.Change{held}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASquashOfAChangeAndItsRevertRevertsNothing(t *testing.T) {
	for name, format := range map[string]string{"GitHub": "* %B", "git": "%w(0,4,4)%B"} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			live := w.change("b.txt", "debug")
			w.report()
			w.git("checkout", "-b", "topic")
			w.git("revert", "--no-edit", live)
			w.git("revert", "--no-edit", w.commitAs("Ann", "debug", "c.txt"))
			quoted := w.git("log", "--reverse", "--format=Squashed:%n"+format, "main..topic")
			w.git("checkout", "main")
			w.git("merge", "--squash", "topic")
			w.commit("A feature\n\n" + quoted)
			w.git("push", "origin", "main")
			if got := w.report().Reverts; !slices.Equal(got, []string{live}) {
				t.Errorf("it reverts %v, and not only %s", got, live)
			}
		})
	}
}
