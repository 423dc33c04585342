package master

import (
	"testing"
	"time"
)

func TestTabletsThatKeepGoingOutOfServiceAreOneSpell(t *testing.T) {
	var a alarms
	began := time.Unix(1000, 0)
	for at := time.Duration(0); at <= 2*longestRecovery; at += 10 * time.Second {
		if got := a.unserved(began.Add(at)); got != at {
			t.Fatalf("after %v the spell has lasted %v", at, got)
		}
	}
	if got := a.unserved(began.Add(3 * longestRecovery)); got != 0 {
		t.Errorf("after a calm minute a new spell has lasted %v", got)
	}
}
