package client

import (
	"math"
	"testing"
	"time"

	"github.com/terntables/tern/internal/client/window"
)

// roundTrips sends all that the uplink allows of some bytes, in calls that are answered after a time. It returns how often it had to wait for them.
func roundTrips(u *uplink, bytes int, took time.Duration) (trips int) {
	for now := (time.Time{}); bytes > 0; now, trips = now.Add(took), trips+1 {
		var calls []sending
		for room := u.room(); room > 0 && bytes > 0; room = u.room() {
			size := min(room, bytes, maxSharedBytes)
			calls, bytes = append(calls, u.begin(now, size)), bytes-size
		}
		for _, s := range calls {
			u.end(now.Add(took), s, window.Answered)
		}
	}
	return trips
}

func TestAnUplinkWithRoomSoonForgetsASilentRelay(t *testing.T) {
	for _, c := range []struct {
		quickest, usual time.Duration
		trips           int
	}{
		{10 * time.Millisecond, 10 * time.Millisecond, 7},
		{280 * time.Millisecond, 280 * time.Millisecond, 20}, // A distant writer.
		{10 * time.Millisecond, 200 * time.Millisecond, 20},  // Relays that are slow, whatever they are sent.
	} {
		var u uplink
		if roundTrips(&u, 1, c.quickest); roundTrips(&u, 1<<20, c.usual) != 1 || u.room() != math.MaxInt {
			t.Errorf("%v: there is a bound, though no answer was late", c)
		}
		if u.end(time.Time{}.Add(relaySilence), u.begin(time.Time{}, 1000), window.Silent); u.room() > leastUplinkBytes {
			t.Errorf("%v: after a silence there is room for %d bytes", c, u.room())
		}
		if trips := roundTrips(&u, 1<<20, c.usual); trips > c.trips {
			t.Errorf("%v: a MiB then took %d round trips", c, trips)
		}
	}
}

func TestOneSlowRelayDoesNotBoundAnUplink(t *testing.T) {
	var u uplink
	var began time.Time
	slow, prompt := u.begin(began, 8000), u.begin(began, 8000)
	u.end(began.Add(20*time.Millisecond), prompt, window.Answered)
	if u.end(began.Add(relaySilence), slow, window.Silent); u.room() != math.MaxInt {
		t.Errorf("there is room for %d bytes", u.room())
	}
}
