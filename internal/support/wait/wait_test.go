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
