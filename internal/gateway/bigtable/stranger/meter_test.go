package stranger

import (
	"testing"

	"golang.org/x/net/http2"
)

// The end of a call renews the allowance. gRPC reads on after a frame that names an old call, so a stranger
// could name the one whose answer is about to be written, and gain two calls for each answer that it reads.
func TestAStrangerGainsNothingByNamingAnOldCall(t *testing.T) {
	m, next, answered := new(Meter), uint32(1), uint32(0)
	send := func(kind http2.FrameType, id uint32) bool {
		_, ok := m.charge(http2.FrameHeader{Type: kind, StreamID: id})
		return ok
	}
	for range 100 {
		for range 2 {
			if send(http2.FrameHeaders, next) && send(http2.FrameRSTStream, next) {
				next += 2
			}
		}
		if old := 2*answered + 1; old < next && send(http2.FrameHeaders, old) {
			m.Ended(http2.FrameHeader{Type: http2.FrameHeaders, StreamID: old})
			answered++
		}
	}
	if unanswered := next/2 - answered; unanswered > strangerAllowance/callCost {
		t.Errorf("gRPC may hold the answers to %d calls", unanswered)
	}
}
