package builder

import (
	"context"
	"strings"
	"sync"
)

// maxAnswerBytes bounds what a mirror remembers between two fetches.
const maxAnswerBytes = 16 << 20

// answers keeps what git has said about commits. Every service of a branch asks the same about each new one, at the same time.
type answers struct {
	mu         sync.Mutex
	byQuestion map[string]*answer
	bytes      int
}

type answer struct {
	asking sync.Mutex
	known  bool
	text   string
}

func (a *answers) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byQuestion = nil
}

// gitOnce is git, for a command whose output depends only on the commits that it names by id. Failures are not remembered.
func (m *mirror) gitOnce(ctx context.Context, args ...string) (string, error) {
	all, question := &m.answers, strings.Join(args, "\x00")
	all.mu.Lock()
	if all.byQuestion == nil || all.bytes > maxAnswerBytes {
		all.byQuestion, all.bytes = map[string]*answer{}, 0
	}
	one := all.byQuestion[question]
	if one == nil {
		one = new(answer)
		all.byQuestion[question], all.bytes = one, all.bytes+len(question)
	}
	all.mu.Unlock()

	one.asking.Lock()
	defer one.asking.Unlock()
	if one.known {
		return one.text, nil
	}
	text, err := m.git(ctx, args...)
	one.text, one.known = text, err == nil
	all.mu.Lock()
	defer all.mu.Unlock()
	all.bytes += len(text)
	return text, err
}
