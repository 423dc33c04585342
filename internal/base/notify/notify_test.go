package notify

import "testing"

func TestRaisesOfASignalDoNotAddUp(t *testing.T) {
	s := NewSignal()
	s.Raise()
	s.Raise()
	if <-s; len(s) != 0 {
		t.Error("it is still raised")
	}
}

func TestABroadcastWakesOnlyThoseWhoCameBeforeIt(t *testing.T) {
	var b Broadcast
	b.Raise()
	first, second := b.Next(), b.Next()
	b.Raise()
	<-first
	<-second
	select {
	case <-b.Next():
		t.Error("a latecomer was woken")
	default:
	}
}
