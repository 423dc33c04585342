package late

import (
	"testing"
	"time"
)

func TestOnlyWhatARelayHasSeenSettlesAnAbandonedAttempt(t *testing.T) {
	for reading, want := range map[ClockSample]bool{
		{BootID: 1, Elapsed: time.Hour, Seen: time.Minute}:     true,
		{BootID: 1, Elapsed: time.Hour, Seen: time.Minute - 1}: false,
		{BootID: 1, Elapsed: time.Hour}:                        false,
		{BootID: 2, Elapsed: time.Hour, Seen: time.Hour}:       false,
	} {
		var s Sender
		new(Relaying).Attempt(&s, &ShareValidity{BootID: 1, Name: Name{ID: 7, Until: time.Minute}}).Abandon()
		if s.Settle(Hear(reading)); s.Settled() != want {
			t.Errorf("after %+v, settled is %v", reading, !want)
		}
	}
}
