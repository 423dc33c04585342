package bridge

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

const (
	// roundTime is what a round should take under a token's limit, so that a stop or a rebalance need not wait long for it.
	roundTime = time.Second
	// A bridge does not know its token's limit, so its rounds begin at firstRound messages, and double.
	firstRound    = 64
	smallestRound = 8
	largestRound  = roundFlights * BatchMessages
)

// pace sizes rounds. Only a token's limit makes them smaller: a slow disk or link delays a small round as much as a large one. The zero value is ready.
type pace struct {
	messages   int
	wasLimited atomic.Bool // In this round.
}

func (p *pace) limit() int { return cmp.Or(p.messages, firstRound) }

// noteRefusal may be called by any goroutine.
func (p *pace) noteRefusal(why error) {
	if errs.From(why).Scope == errs.OfToken {
		p.wasLimited.Store(true)
	}
}

// adjust is told of each round.
func (p *pace) adjust(messages int, took time.Duration) {
	next := max(p.limit(), 2*messages)
	if p.wasLimited.Swap(false) && took > 0 {
		next = min(next, int(float64(messages)*float64(roundTime)/float64(took)))
	}
	p.messages = min(max(next, smallestRound), largestRound)
}
