package wait

import (
	"context"
	"testing"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if !Sleep(ctx, 0) {
		t.Error("a sleep that was not interrupted reported that it was")
	}
	cancel()
	if Sleep(ctx, time.Hour) || Sleep(ctx, 0) {
		t.Error("a loop would go on after its context had ended")
	}
}

func TestASignalWakesOnlyThoseWhoWaitedBeforeIt(t *testing.T) {
	var s Signal
	s.Fire()
	first, second := s.Next(), s.Next()
	s.Fire()
	<-first
	<-second
	select {
	case <-s.Next():
		t.Error("an old Fire woke a new waiter")
	default:
	}
}

func TestSendLatestDropsTheOldestValue(t *testing.T) {
	queue := make(chan int, 2)
	for value := range 4 {
		SendLatest(queue, value)
	}
	if first, second := <-queue, <-queue; first != 2 || second != 3 || Ready(queue) {
		t.Errorf("the queue had %d and %d, and should have had only 2 and 3", first, second)
	}
}
