package program

import (
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// A payload of many files is still one stream of bytes. It is cut into files as it is written.

const (
	filesPerFolder = 20
	// sizeSpread is the standard deviation of the logarithm of a file's size. With it, the median file has a third of the
	// mean size, and three files in four are smaller than the mean.
	sizeSpread = 1.5
)

// fileName returns the path of a payload's nth file, from 0, in its build's folder.
func fileName(n int) string {
	if n == 0 {
		return PayloadFile
	}
	folder := n / filesPerFolder
	return fmt.Sprintf("lib/package%d/module%d/file%d", folder/filesPerFolder, folder%filesPerFolder, n)
}

// fileEnds returns where in the stream each file ends, after the payload's first so many edits.
func (p Payload) fileEnds(edits int) ([]int64, error) {
	size := p.SizeBytes
	if p.Path != "" {
		info, err := os.Stat(p.Path)
		if err != nil {
			return nil, err
		}
		size = info.Size()
	}
	rng, weights, total := rand.New(rand.NewPCG(p.Seed, 0)), make([]float64, max(p.Files, 1)), 0.0
	for i := range weights {
		weights[i] = math.Exp(sizeSpread * rng.NormFloat64())
		total += weights[i]
	}
	// The first file is the one that a program samples as it starts, and that the lab looks for on disks.
	largest := slices.Index(weights, slices.Max(weights))
	weights[0], weights[largest] = weights[largest], weights[0]
	ends, sum := make([]int64, len(weights)), 0.0
	for i, weight := range weights {
		sum += weight
		ends[i] = int64(float64(size) * sum / total)
	}
	ends[len(ends)-1] = size
	for _, e := range p.AllEdits()[:edits] {
		ends = p.drawEdit(e.Number, e.Content, ends).endsAfter(ends)
	}
	return ends, nil
}

// writeFiles cuts a stream into files in dir. It returns the checksums of the first file, and of all the others.
func writeFiles(stream io.Reader, dir string, ends []int64) (first, others uint32, err error) {
	firstSum, othersSum := crc32.New(castagnoli), crc32.New(castagnoli)
	block, sum, start := make([]byte, blockBytes), firstSum, int64(0)
	for n, end := range ends {
		path := filepath.Join(dir, fileName(n))
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return 0, 0, err
		}
		file, err := os.Create(path)
		if err != nil {
			return 0, 0, err
		}
		_, err = io.CopyBuffer(io.MultiWriter(file, sum), io.LimitReader(stream, end-start), block)
		if closeErr := file.Close(); err == nil {
			err = closeErr
		}
		if err != nil {
			return 0, 0, err
		}
		sum, start = othersSum, end
	}
	return firstSum.Sum32(), othersSum.Sum32(), nil
}

// checkOthers reads every file of the payload in dir but the first.
func (c *metadata) checkOthers(dir string) error {
	sum := crc32.New(castagnoli)
	for n := 1; n < c.Files; n++ {
		content, err := os.ReadFile(filepath.Join(dir, fileName(n)))
		if err != nil {
			return err
		}
		sum.Write(content)
	}
	if sum.Sum32() != c.OthersCRC {
		return fmt.Errorf("the checksum of its other files is %08x, not %08x", sum.Sum32(), c.OthersCRC)
	}
	return nil
}
