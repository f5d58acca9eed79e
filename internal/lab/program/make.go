package program

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// PayloadFile is the payload's name in a build's folder.
	PayloadFile = "payload"
	cardFile    = "program.json"
	// Command starts a build, in its folder.
	Command = "./server"
	script  = "#!/bin/sh\nexec \"$" + EnvLab + "\" serve \"${0%/*}\"\n"

	// A build starts from the last checkpoint, so that the thousandth commit costs no more than the tenth.
	checkpointEvery = 8
	checkpointsKept = 4

	sampleCount = 64
	sampleBytes = 4096
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A metadata is the content of a build's program.json.
type metadata struct {
	ID        string             `json:"id"`
	Behaviour scenario.Behaviour `json:"behaviour"`
	Hosts     []string           `json:"hosts,omitempty"`
	SizeBytes int64              `json:"size_bytes"`
	WholeCRC  uint32             `json:"whole_crc"`
	SampleCRC uint32             `json:"sample_crc"`
	// The three fields above describe the payload's first file, and OthersCRC covers the rest.
	Files     int    `json:"files,omitempty"`
	OthersCRC uint32 `json:"others_crc,omitempty"`
}

// Make writes the build into dir, and returns the size of its payload. The cache is a folder that builders may share.
// It saves time, and changes no byte.
func (r Recipe) Make(dir, cache string) (sizeBytes int64, err error) {
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.MkdirAll(cache, 0o755)); err != nil {
		return 0, err
	}
	c := metadata{ID: r.ID(), Behaviour: r.Behaviour, Hosts: r.Hosts, Files: r.Payload.Files}
	err = r.Payload.read(cache, func(stream io.Reader, ends []int64) (err error) {
		c.SizeBytes, sizeBytes = ends[0], ends[len(ends)-1]
		c.WholeCRC, c.OthersCRC, err = writeFiles(stream, dir, ends)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("making a payload: %w", err)
	}
	file, err := os.Open(filepath.Join(dir, PayloadFile))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if c.SampleCRC, err = sample(file, c.SizeBytes); err != nil {
		return 0, err
	}
	text, _ := json.Marshal(c)
	return sizeBytes, errors.Join(
		os.WriteFile(filepath.Join(dir, cardFile), text, 0o644),
		os.WriteFile(filepath.Join(dir, Command), []byte(script), 0o755))
}

// read calls use with the payload's bytes, made by way of its last checkpoint, and with where its files end.
func (p Payload) read(cache string, use func(stream io.Reader, ends []int64) error) error {
	edits := p.AllEdits()
	done := max(len(edits)-1, 0) / checkpointEvery * checkpointEvery
	ends, err := p.fileEnds(done)
	if err != nil {
		return err
	}
	stream := io.LimitReader(newNoise(p.Key, 0), p.SizeBytes)
	if done > 0 || p.Path != "" {
		file, err := p.open(done, cache)
		if err != nil {
			return err
		}
		defer file.Close()
		stream = file
	}
	for _, next := range edits[done:] {
		e := p.drawEdit(next.Number, next.Content, ends)
		stream, ends = e.apply(stream), e.endsAfter(ends)
	}
	return use(stream, ends)
}

func (p Payload) write(w io.Writer, cache string) error {
	return p.read(cache, func(stream io.Reader, _ []int64) error {
		// The wrapping keeps io.Copy to large blocks.
		_, err := io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{stream}, make([]byte, blockBytes))
		return err
	})
}

// open returns the payload as it is after some edits, from the cache if it can.
func (p Payload) open(edits int, cache string) (*os.File, error) {
	if edits == 0 {
		return os.Open(p.Path)
	}
	path := func(edits int) string { return filepath.Join(cache, digest(p.after(edits))) }
	if file, err := os.Open(path(edits)); err == nil {
		return file, nil
	}
	file, err := os.CreateTemp(cache, "part")
	if err != nil {
		return nil, err
	}
	if err = p.after(edits).write(file, cache); err == nil {
		err = os.Rename(file.Name(), path(edits))
	}
	if err != nil {
		file.Close()
		os.Remove(file.Name())
		return nil, err
	}
	if old := edits - checkpointsKept*checkpointEvery; old > 0 {
		os.Remove(path(old))
	}
	_, err = file.Seek(0, io.SeekStart)
	return file, err
}

// sample sums blocks from all over a file, the first and the last among them.
func sample(file *os.File, size int64) (sum uint32, err error) {
	block := make([]byte, min(size, sampleBytes))
	for i := range int64(sampleCount) {
		if _, err := file.ReadAt(block, (size-int64(len(block)))*i/(sampleCount-1)); err != nil {
			return 0, err
		}
		sum = crc32.Update(sum, castagnoli, block)
	}
	return sum, nil
}

// check compares an open payload with the metadata: every byte if whole is set, and otherwise its size and a sample.
func (c *metadata) check(file *os.File, whole bool) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() != c.SizeBytes {
		return fmt.Errorf("it has %d bytes, not %d", info.Size(), c.SizeBytes)
	}
	got, want := uint32(0), c.SampleCRC
	if whole {
		sum := crc32.New(castagnoli)
		_, err = io.CopyBuffer(sum, io.NewSectionReader(file, 0, c.SizeBytes), make([]byte, blockBytes))
		got, want = sum.Sum32(), c.WholeCRC
	} else {
		got, err = sample(file, c.SizeBytes)
	}
	if err == nil && got != want {
		err = fmt.Errorf("its checksum is %08x, not %08x", got, want)
	}
	return err
}

// Check reads every byte of the payload of the build in dir.
func Check(dir string) error {
	var c metadata
	text, err := os.ReadFile(filepath.Join(dir, cardFile))
	if err = errors.Join(err, json.Unmarshal(text, &c)); err != nil {
		return err
	}
	payload, err := os.Open(filepath.Join(dir, PayloadFile))
	if err != nil {
		return err
	}
	defer payload.Close()
	return errors.Join(c.check(payload, true), c.checkOthers(dir))
}
