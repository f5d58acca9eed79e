package builder

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// This file plays random histories on real git, and compares every tree that a builder makes with a model that knows nothing of git.

var (
	historySeeds     = flag.Int("histories", 4, "how many random histories to play")
	firstHistorySeed = flag.Int("first-history", 0, "the seed of the first one")
)

// A model has a value for each key, and "" for one that is absent. A key is a file under app/ or other/, a link under app/, or a line of a
// union file.
type model map[string]string

const listKey, linkKey, listFile = "line-", "app/link-", "app/list"

// An edit changes the value of one key.
type edit struct{ key, from, to string }

// A step is one commit of the branch.
type step struct {
	*api.Change
	edits   []edit
	reverts string
}

func (s step) String() string { return fmt.Sprintf("%.8s %q", s.Commit, s.edits) }

func (s step) touches(other step) bool {
	return slices.ContainsFunc(s.edits, func(e edit) bool {
		return slices.ContainsFunc(other.edits, func(o edit) bool { return o.key == e.key })
	})
}

func (s step) isIgnored() bool {
	return !slices.ContainsFunc(s.edits, func(e edit) bool { return !strings.HasPrefix(e.key, "other/") })
}

type history struct {
	revertWorld
	random *rand.Rand
	steps  []step
	names  int
}

// replay returns the model after the first so many steps, leaving some out.
func (h *history) replay(count int, without []step) model {
	state := model{}
	for _, s := range h.steps[:count] {
		if !slices.ContainsFunc(without, func(out step) bool { return out.Commit == s.Commit }) {
			for _, e := range s.edits {
				state[e.key] = e.to
			}
		}
	}
	maps.DeleteFunc(state, func(_, value string) bool { return value == "" })
	return state
}

func (h *history) newName() string {
	h.names++
	return fmt.Sprint("n", h.names)
}

// draw returns an edit of a state. Every value is new, so that git sees no renames.
func (h *history) draw(state model, onlyAdds bool) edit {
	keys := slices.Sorted(maps.Keys(state))
	if len(keys) == 0 || onlyAdds || h.random.IntN(3) > 0 {
		kinds := []string{"app/", "app/deep/er/", "other/", linkKey, listKey, listKey}
		return edit{key: kinds[h.random.IntN(len(kinds))] + h.newName(), to: h.newName()}
	}
	key := keys[h.random.IntN(len(keys))]
	if h.random.IntN(2) == 0 {
		return edit{key: key, from: state[key]}
	}
	return edit{key, state[key], h.newName()}
}

// apply makes an edit in the working copy. Each line has an arbitrary place in the list, to which a revert brings it back.
func (h *history) apply(e edit) {
	if strings.HasPrefix(e.key, listKey) {
		text, _ := os.ReadFile(filepath.Join(h.repo, listFile))
		lines := slices.Collect(strings.Lines(string(text)))
		lines = slices.DeleteFunc(lines, func(line string) bool { return line == e.key+" "+e.from+"\n" })
		if e.to != "" {
			lines = append(lines, e.key+" "+e.to+"\n")
		}
		rank := func(line string) uint32 { return crc32.ChecksumIEEE([]byte(strings.Fields(line)[0])) }
		slices.SortFunc(lines, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
		h.write(listFile, strings.Join(lines, ""))
		return
	}
	path := filepath.Join(h.repo, e.key)
	os.Remove(path)
	os.MkdirAll(filepath.Dir(path), 0o755)
	if e.to != "" && strings.HasPrefix(e.key, linkKey) {
		os.Symlink(e.to, path)
	} else if e.to != "" {
		h.write(e.key, e.to)
	}
}

// grow adds a commit, a merge, a revert or a relanding, which is the revert of a revert.
func (h *history) grow() {
	s, state := step{Change: &api.Change{Before: h.git("rev-parse", "HEAD")}}, h.replay(len(h.steps), nil)
	stands := func(old step) bool {
		return !slices.ContainsFunc(old.edits, func(e edit) bool { return state[e.key] != e.to })
	}
	kind, old := h.random.IntN(6), len(h.steps)-1-h.random.IntN(3)
	switch {
	case kind < 2 && old >= 0 && stands(h.steps[old]):
		for _, e := range h.steps[old].edits {
			s.edits = append(s.edits, edit{e.key, e.to, e.from})
			h.apply(edit{e.key, e.to, e.from})
		}
		s.reverts = h.steps[old].Commit
		h.commit("Revert\n\nThis reverts commit " + s.reverts + ".")
	case kind == 2:
		h.git("checkout", "-B", "topic", fmt.Sprint("HEAD~", min(len(h.steps), h.random.IntN(3))))
		for len(s.edits) < 2 {
			// Git's own union would merge this one, and may bring back a line that the model has removed.
			if e := h.draw(state, true); !strings.HasPrefix(e.key, listKey) {
				s.edits = append(s.edits, e)
				h.apply(e)
				h.commit("part")
			}
		}
		h.git("checkout", "main")
		h.git("merge", "--no-ff", "-m", "merge", "topic")
	default:
		s.edits = []edit{h.draw(state, false), h.draw(state, true)}[:1+h.random.IntN(2)]
		for _, e := range s.edits {
			h.apply(e)
		}
		h.commit("change")
	}
	s.Commit = h.git("rev-parse", "HEAD")
	h.steps = append(h.steps, s)
}

// read returns the model of a commit or a tree in a mirror.
func (h *history) read(m *mirror, tree string) model {
	state := model{}
	for entry := range strings.Lines(h.git("-C", m.dir, "ls-tree", "-r", tree, "--", "app", "other")) {
		words := strings.Fields(entry) // the mode, the type, the object and the path
		text := h.git("-C", m.dir, "cat-file", "blob", words[2])
		if (words[0] == symlinkMode) != strings.HasPrefix(words[3], linkKey) {
			h.t.Errorf("%s has the mode %s", words[3], words[0])
		} else if words[3] != listFile {
			state[words[3]] = text
			continue
		}
		for line := range strings.Lines(text) {
			key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			state[key] += value // A line that is there twice shows.
		}
	}
	return state
}

// withDependants returns some steps, and each later one before a position that touches a key of those that are returned.
func (h *history) withDependants(some []step, count int) (all []step) {
	for _, s := range h.steps[:count] {
		if slices.ContainsFunc(some, func(o step) bool { return o.Commit == s.Commit }) || slices.ContainsFunc(all, s.touches) {
			all = append(all, s)
		}
	}
	return all
}

func changesOf(steps []step) (changes []*api.Change) {
	for _, s := range steps {
		changes = append(changes, s.Change)
	}
	return changes
}

// checkBuild leaves random commits out. With their dependants the tree must be the model's. Without those it may conflict, but a value
// that only a left-out commit has written must never be there, and no key that they leave alone may differ.
func (h *history) checkBuild(m *mirror) {
	count := 1 + h.random.IntN(len(h.steps))
	held := []step{h.steps[h.random.IntN(count)]}
	if another := h.steps[h.random.IntN(count)]; h.random.IntN(2) == 0 {
		held = append(held, another)
	}
	all, tip := h.withDependants(held, count), h.steps[count-1].Commit
	tree, err := m.without(h.t.Context(), h.service.Source, tip, changesOf(all))
	if err != nil {
		h.t.Fatalf("%s without %v: %v", tip, all, err)
	} else if got, want := h.read(m, tree), h.replay(count, all); !maps.Equal(got, want) {
		h.t.Fatalf("%s without %v is\n%v, and should be\n%v", tip, all, got, want)
	}

	tree, err = m.without(h.t.Context(), h.service.Source, tip, changesOf(all[:1]))
	if _, conflicts := errors.AsType[conflictsWith](err); conflicts && len(h.withDependants(all[:1], count)) > 1 {
		return
	} else if err != nil {
		h.t.Fatalf("%s without %v: %v", tip, all[0], err)
	}
	got, want := h.read(m, tree), h.replay(count, nil)
	for _, e := range all[0].edits {
		isRelanded := slices.ContainsFunc(h.steps[:count], func(s step) bool {
			return s.Commit != all[0].Commit && slices.ContainsFunc(s.edits, func(o edit) bool { return o.to == e.to })
		})
		// Builds leave alone a file outside the paths that has been edited since.
		if e.to != "" && !isRelanded && strings.Contains(got[e.key]+"n", e.to+"n") && !strings.HasPrefix(e.key, "other/") {
			h.t.Fatalf("%s without %v still has %v", tip, all[0], e)
		}
		delete(got, e.key)
		delete(want, e.key)
	}
	if !maps.Equal(got, want) {
		h.t.Fatalf("%s without %v is\n%v, and should be\n%v", tip, all[0], got, want)
	}
}

// checkRevert reverts a random commit and its dependants. All other commits are live.
func (h *history) checkRevert(m *mirror) {
	culprit, tip := h.steps[h.random.IntN(len(h.steps))], h.steps[len(h.steps)-1].Commit
	all := h.withDependants([]step{culprit}, len(h.steps))
	if slices.ContainsFunc(all, func(s step) bool { return s.reverts == culprit.Commit }) {
		return // A builder would find that revert, and make none.
	}
	job := &api.RevertJob{Service: h.service, Culprit: culprit.Change}
	for _, s := range h.steps[1+slices.IndexFunc(h.steps, func(s step) bool { return s.Commit == culprit.Commit }):] {
		if job.Later = append(job.Later, s.Commit); slices.Contains(changesOf(all), s.Change) {
			job.Dependants = append(job.Dependants, s.Commit)
		} else {
			job.Live = append(job.Live, s.Commit)
		}
	}
	later, err := m.commitsAfter(h.t.Context(), job, tip)
	if err != nil {
		h.t.Fatal(err)
	}
	tree, _, err := m.undoCulprit(h.t.Context(), job, later, tip)
	if err != nil {
		h.t.Fatalf("the revert of %v: %v", all, err)
	} else if got, want := h.read(m, tree), h.replay(len(h.steps), all); !maps.Equal(got, want) {
		h.t.Fatalf("the revert of %v leaves\n%v, and not\n%v", all, got, want)
	}
}

func TestTreesOfRandomHistoriesMatchAModel(t *testing.T) {
	t.Parallel()
	for seed := *firstHistorySeed; seed < *firstHistorySeed+*historySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{revertWorld: newRevertWorld(t), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			h.service.Source.Paths = []string{"app"}
			os.Mkdir(filepath.Join(h.repo, "app"), 0o755)
			h.write(listFile, "")
			h.change(".gitattributes", listFile+" merge=union")
			b := h.builder(Config{})
			h.catchUp(b)
			for range 14 {
				h.grow()
			}
			h.git("push", "origin", "main")
			h.catchUp(b)
			for i, s := range h.steps {
				if told := h.line[i+1]; told.Id != s.Commit || told.Ignored != s.isIgnored() || !told.Ignored && strings.Join(told.Reverts, " ") != s.reverts {
					t.Fatalf("of %v the controllers were told %v:\n%s", s, told, h.git("log", "-p", "-4", s.Commit))
				}
			}
			for range 5 {
				h.checkBuild(h.mirror(b))
				h.checkRevert(h.mirror(b))
			}
		})
	}
}
