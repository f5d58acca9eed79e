package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
	"time"
)

func bulkPair(t *testing.T) (from, to *BulkConn) {
	dialled, accepted := newBench(t).pair()
	dialled.SetDeadline(time.Now().Add(time.Minute))
	accepted.SetDeadline(time.Now().Add(time.Minute))
	return Bulk(dialled), Bulk(accepted)
}

// The writer sends nothing more until the reader has each message, so a reader that waited for one byte too many would
// wait for ever. The messages are written in two parts, so that the reader is often waiting when the second arrives.
func TestReadFullNeverWaitsForMoreThanItNeeds(t *testing.T) {
	from, to := bulkPair(t)
	for _, size := range []int{3 << 20, 1, recordBytes + 1, 4, gatherBytes, recordBytes, gatherBytes + recordBytes + 1, 2} {
		for _, first := range []int{0, size / 2, size - 1} {
			sent, got := make([]byte, size), make([]byte, size)
			rand.Read(sent)
			read := make(chan error)
			go func() { read <- to.ReadFull(got) }()
			_, firstErr := from.Write(sent[:first])
			_, secondErr := from.Write(sent[first:])
			if err := errors.Join(firstErr, secondErr, <-read); err != nil || !bytes.Equal(sent, got) {
				t.Fatalf("%d bytes, divided at %d, did not arrive intact: %v", size, first, err)
			}
		}
	}
}

func TestPostKeepsWhatAFullSocketCannotTake(t *testing.T) {
	from, to := bulkPair(t)
	var sent []byte
	for extra := 100; extra > 0; {
		message := make([]byte, 1000)
		rand.Read(message)
		if err := from.Post(message); err != nil {
			t.Fatal(err)
		}
		if sent = append(sent, message...); from.socket.isDraining() {
			extra--
		}
	}
	got := make([]byte, len(sent))
	if err := to.ReadFull(got); err != nil || !bytes.Equal(sent, got) {
		t.Errorf("%d bytes did not arrive intact: %v", len(sent), err)
	}
}

func TestPostGivesUpOnAPeerThatNeverReads(t *testing.T) {
	from, _ := bulkPair(t)
	var err error
	for message := make([]byte, 1000); err == nil; {
		err = from.Post(message)
	}
	if !errors.Is(err, errNotReading) {
		t.Errorf("got %v", err)
	}
}
