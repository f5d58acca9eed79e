package builder

import (
	"testing"
)

func TestBugK9AReplicaWithAnUnseenCommitBringsADroppedCommitBack(t *testing.T) {
	w := newRevertWorld(t)
	b, watching := w.builder(Config{}), &watcher{}
	first, rewound := w.report().Id, w.replica()
	w.change("b.txt", "mistake")
	w.pollAt(w.origin, b, watching)
	w.change("c.txt", "unseen")
	lagging := w.replica()
	for _, server := range []string{rewound, lagging} {
		w.pollAt(server, b, watching)
		watching.doubt.lasted = rewindAfter
		w.pollAt(server, b, watching)
	}
	if w.head() != first {
		t.Error("the dropped commit is back")
	}
}
