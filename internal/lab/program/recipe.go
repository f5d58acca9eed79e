// Package program makes what the lab ships: a small real server and its payload. A build is a folder of three files:
// "server", a script that starts it; "program.json", which says what it is and how it behaves; and "payload", which
// has more files beside it if the scenario says so. The
// server's code is in the lab's own binary, as a Python program's is in the interpreter, so a build is all payload.
package program

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Recipe makes one build, byte for byte, on any builder.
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

// An Edit is one change to a payload. Its number, from 1, decides its places and its bytes.
type Edit struct {
	Number  int              `json:"number"`
	Content scenario.Content `json:"content"`
}

// A Run is some edits of one kind, whose numbers count up from that of the first.
type Run struct {
	Edit
	Times int `json:"times"`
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
		p.SizeBytes = cmp.Or(int64(c.SizeMB*1e6), p.SizeBytes)
	case scenario.File:
		p.Path, p.Edits = c.Path, nil
	case scenario.Edit, scenario.Relink:
		return p.with(Edit{len(p.AllEdits()) + 1, c})
	}
	return p
}

func (p Payload) with(e Edit) Payload {
	p.Edits = slices.Clone(p.Edits)
	if n := len(p.Edits); n == 0 || p.Edits[n-1].Content != e.Content || p.Edits[n-1].Number+p.Edits[n-1].Times != e.Number {
		p.Edits = append(p.Edits, Run{Edit: e})
	}
	p.Edits[len(p.Edits)-1].Times++
	return p
}

// AllEdits lists the edits one by one.
func (p Payload) AllEdits() (all []Edit) {
	for _, run := range p.Edits {
		for i := range run.Times {
			all = append(all, Edit{run.Number + i, run.Content})
		}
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
