// Package program makes what the lab ships: a small real server and its payload. A build is a folder of three files:
// "server", a script that starts it; "program.json", which says what it is and how it behaves; and "payload", which
// has more files beside it if the scenario says so. The
// server's code is in the lab's own binary, as a Python program's is in the interpreter, so a build is all payload.
package program

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Recipe makes one build, byte for byte, on any builder. It is all that a commit holds.
type Recipe struct {
	Payload   Payload            `json:"payload"`
	Behaviour scenario.Behaviour `json:"behaviour"`
	// Hosts are those that Behaviour.HostsPercent picked.
	Hosts []string `json:"hosts,omitempty"`
}

// A Payload is a file or random bytes, and then edits.
type Payload struct {
	Path      string `json:"path,omitempty"`
	SizeBytes int64  `json:"size_bytes,omitempty"`
	// Files is how many files the bytes are cut into. Zero means one.
	Files int `json:"files,omitempty"`
	// Key makes the random bytes, and differs from run to run. Seed places the edits, and does not.
	Key   string `json:"key"`
	Seed  uint64 `json:"seed"`
	Edits []Run  `json:"edits,omitempty"`
}

// A Run is some edits of one kind, each in its own places.
type Run struct {
	Content scenario.Content `json:"content"`
	Times   int              `json:"times"`
}

// NewPayload returns random bytes that share nothing with any others.
func NewPayload(sizeBytes int64, seed uint64) Payload {
	return Payload{SizeBytes: sizeBytes, Key: rand.Text(), Seed: seed}
}

// Next returns the payload of the build after this one.
func (p Payload) Next(c scenario.Content) Payload {
	switch c.Kind {
	case scenario.Fresh:
		p.Key, p.Path, p.Edits = rand.Text(), "", nil
	case scenario.File:
		p.Path, p.Edits = c.Path, nil
	case scenario.Edit, scenario.Relink:
		p.Edits = slices.Clone(p.Edits)
		if n := len(p.Edits); n == 0 || p.Edits[n-1].Content != c {
			p.Edits = append(p.Edits, Run{Content: c})
		}
		p.Edits[len(p.Edits)-1].Times++
	}
	return p
}

// edits lists the edits one by one.
func (p Payload) edits() (all []scenario.Content) {
	for _, run := range p.Edits {
		all = append(all, slices.Repeat([]scenario.Content{run.Content}, run.Times)...)
	}
	return all
}

// after returns the payload as it was after its first n edits.
func (p Payload) after(n int) Payload {
	p.Edits = slices.Clone(p.Edits)
	for i := range p.Edits {
		p.Edits[i].Times = min(n, p.Edits[i].Times)
		n -= p.Edits[i].Times
	}
	p.Edits = slices.DeleteFunc(p.Edits, func(r Run) bool { return r.Times == 0 })
	return p
}

// ID is what the program answers with when it is asked which build it is.
func (r Recipe) ID() string { return digest(r) }

func digest(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic("program: a recipe does not marshal: " + err.Error())
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:6])
}

// Applies reports whether a behaviour, which may be confined to some hosts, shows on this one.
func Applies(b scenario.Behaviour, hosts []string, host, region string) bool {
	return (len(b.Regions) == 0 || slices.Contains(b.Regions, region)) && (b.HostsPercent == 0 || slices.Contains(hosts, host))
}
