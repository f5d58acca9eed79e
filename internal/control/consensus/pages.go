package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/filelock"
)

// Bolt has a checksum only on its two meta pages, and trusts the rest. Damage to a page's structure can leave every entry readable,
// and make a later write panic or tie the tree in a knot. Bolt's own Tx.Check cannot be used, because such damage can crash it on
// a goroutine of its own, or have it take all memory. So this file checks the structure of Bolt's format 2, before Bolt opens it.

const (
	boltMagic   = 0xED0CDAED
	boltVersion = 2

	branchPage, leafPage, freeListPage = 0x01, 0x02, 0x10
	// A page begins with a header, and a page of the tree goes on with elements of the same size.
	headerBytes, elementBytes = 16, 16
	// bucketElement marks a leaf's element whose value is a bucket: its root page and sequence, and its only page if the root is zero.
	bucketElement, bucketBytes = 0x01, 16
	// longFreeList is the count of a free list whose first item is its real length.
	longFreeList = 0xFFFF
)

var errInUse = errors.New("another controller is using it: stop that one, or give this one its own --data")

type pageHeader struct {
	ID           uint64
	Flags, Count uint16
	Overflow     uint32
}

type boltMeta struct {
	Magic, Version, PageBytes, Flags                       uint32
	Root, Sequence, FreeList, Pages, Transaction, Checksum uint64
}

// checkPages returns errDamaged unless every page of a Bolt file is within the file, well formed, and used at most once.
func checkPages(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for began := time.Now(); filelock.TryShare(file) == filelock.ErrHeld; time.Sleep(retryEvery) {
		if time.Since(began) > lockTimeout {
			return errInUse
		}
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	meta, ok := newestMeta(file)
	if !ok {
		return nil // Bolt starts an empty file afresh, and refuses any other.
	}
	c := &pageChecker{file: file, pageBytes: uint64(meta.PageBytes)}
	if meta.Pages > uint64(info.Size())/c.pageBytes {
		return fmt.Errorf("log.db is %w: it has been cut short", errDamaged)
	}
	c.used = make([]bool, meta.Pages)
	if err := c.checkFreeList(meta.FreeList); err != nil {
		return err
	}
	return c.checkTree(meta.Root, new([]byte))
}

// newestMeta returns the meta page that Bolt will use.
func newestMeta(file io.ReaderAt) (newest boltMeta, ok bool) {
	second := int64(os.Getpagesize())
	for page := range int64(2) {
		var meta boltMeta
		data, sum := make([]byte, binary.Size(meta)), fnv.New64a()
		if _, err := file.ReadAt(data, page*second+headerBytes); err != nil {
			continue
		}
		_, _ = binary.Decode(data, binary.NativeEndian, &meta)
		sum.Write(data[:len(data)-sum.Size()])
		if meta.Magic == boltMagic && meta.Version == boltVersion && meta.Checksum == sum.Sum64() && meta.Transaction >= newest.Transaction {
			newest, ok, second = meta, true, int64(meta.PageBytes)
		}
	}
	return newest, ok
}

type pageChecker struct {
	file      io.ReaderAt
	pageBytes uint64
	used      []bool // by page
}

func damagedPage(id uint64, how string) error {
	return fmt.Errorf("log.db is %w: page %d %s", errDamaged, id, how)
}

func (c *pageChecker) use(id uint64) error {
	if id < 2 || id >= uint64(len(c.used)) || c.used[id] {
		return damagedPage(id, "does not exist, or is used twice")
	}
	c.used[id] = true
	return nil
}

// read returns a page with those that it overflows into, and marks them as used.
func (c *pageChecker) read(id uint64) (header pageHeader, page []byte, err error) {
	if err := c.use(id); err != nil {
		return header, nil, err
	}
	at := int64(id * c.pageBytes)
	if err := binary.Read(io.NewSectionReader(c.file, at, headerBytes), binary.NativeEndian, &header); err != nil {
		return header, nil, damagedPage(id, "cannot be read: "+err.Error())
	}
	if header.ID != id {
		return header, nil, damagedPage(id, "has another's number")
	}
	for more := range uint64(header.Overflow) {
		if err := c.use(id + 1 + more); err != nil {
			return header, nil, err
		}
	}
	page = make([]byte, (1+uint64(header.Overflow))*c.pageBytes)
	if _, err := c.file.ReadAt(page, at); err != nil {
		return header, nil, damagedPage(id, "cannot be read: "+err.Error())
	}
	return header, page, nil
}

func (c *pageChecker) checkFreeList(id uint64) error {
	header, page, err := c.read(id)
	if err != nil {
		return err
	}
	count, items := uint64(header.Count), page[headerBytes:]
	if count == longFreeList {
		count, items = binary.NativeEndian.Uint64(items), items[8:]
	}
	if header.Flags != freeListPage || count > uint64(len(items)/8) {
		return damagedPage(id, "is not a list of free pages")
	}
	for i := range count {
		if err := c.use(binary.NativeEndian.Uint64(items[8*i:])); err != nil {
			return err
		}
	}
	return nil
}

// checkTree checks a page and all below it. lastKey is the last key that has been met in this bucket.
func (c *pageChecker) checkTree(id uint64, lastKey *[]byte) error {
	header, page, err := c.read(id)
	if err != nil {
		return err
	}
	return c.checkElements(id, header, page, lastKey)
}

func (c *pageChecker) checkElements(id uint64, header pageHeader, page []byte, lastKey *[]byte) error {
	leaf := header.Flags == leafPage
	if !leaf && (header.Flags != branchPage || header.Count == 0) || headerBytes+int(header.Count)*elementBytes > len(page) {
		return damagedPage(id, "is not part of a tree")
	}
	for i := range int(header.Count) {
		element := page[headerBytes+i*elementBytes:]
		field := func(n int) uint64 { return uint64(binary.NativeEndian.Uint32(element[4*n:])) }
		at, keyBytes, valueBytes := field(0), field(1), uint64(0)
		if leaf {
			at, keyBytes, valueBytes = field(1), field(2), field(3)
		}
		if keyBytes == 0 || at+keyBytes+valueBytes > uint64(len(element)) {
			return damagedPage(id, "has an element outside it")
		}
		// A branch repeats the first key below it.
		key, value := element[at:at+keyBytes], element[at+keyBytes:at+keyBytes+valueBytes]
		if order := bytes.Compare(key, *lastKey); order < 0 || i > 0 && order == 0 {
			return damagedPage(id, "has keys out of order")
		}
		*lastKey = key
		var err error
		switch {
		case !leaf:
			err = c.checkTree(binary.NativeEndian.Uint64(element[8:]), lastKey)
		case field(0)&bucketElement != 0:
			err = c.checkBucket(id, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *pageChecker) checkBucket(in uint64, bucket []byte) error {
	if len(bucket) < bucketBytes {
		return damagedPage(in, "has a bucket that is too short")
	}
	if root := binary.NativeEndian.Uint64(bucket); root != 0 {
		return c.checkTree(root, new([]byte))
	}
	var header pageHeader
	if _, err := binary.Decode(bucket[bucketBytes:], binary.NativeEndian, &header); err != nil || header.Flags != leafPage || header.ID != 0 {
		return damagedPage(in, "has a bucket that is not a leaf")
	}
	return c.checkElements(in, header, bucket[bucketBytes:], new([]byte))
}
