package client

// This file is what a client does about shares that are too slow. Readings cannot show that: they are small, cross each link
// once and wait for no log. So the way to an owner is judged by its shares too.

import (
	"time"

	"github.com/terntables/tern/internal/rpc/late"
)

const (
	// A share that comes to nothing after slowShare was too slow. One that does so sooner has not lacked time.
	slowShare = late.RelayWindow / 2
	// setbacksForgiven is how many of one owner's shares may be too slow before its relay is blamed, though others are not.
	setbacksForgiven = 2
	// The first bypass straight to the owner leaves time to clear the backlog that the wait has made.
	// The first through another relay lasts for the client's gap, as long as it leaves a relay that has been silent.
	firstDirectBypass = 2 * leastPatience
	// A bypass that is needed again within leastPatience of the last lasts bypassGrowth times as long, up to longestBypass.
	bypassGrowth, longestBypass = 4, time.Minute
)

// bypass is a time for which an owner's shares avoid their usual way. Each return to that may cost some writes half a second.
type bypass struct {
	ends   time.Time
	length time.Duration
}

func (d *bypass) lasts(now time.Time) bool { return now.Before(d.ends) }

// begin does nothing while one lasts.
func (d *bypass) begin(now time.Time, first time.Duration) {
	switch {
	case d.lasts(now):
		return
	case now.Sub(d.ends) < leastPatience:
		d.length = min(bypassGrowth*d.length, longestBypass)
	default:
		d.length = first
	}
	d.ends = now.Add(d.length)
}

// slowness is how an owner's shares have fared. The zero value says that none has been too slow.
type slowness struct {
	// The last relay with which one was is passed over during elsewhere, if another reaches the owner.
	relay     *member
	elsewhere bypass

	// A spell begins with a share that is too slow. It ends when as many have got through, or the client has had no trouble for leastPatience.
	excess int       // Of the slow ones. Zero if there is no spell.
	still  time.Time // When the trouble was last seen to go on.
	// due is when the patience ends that the client had at its beginning. Calls that are slow need more connections, and so pass for a crowd.
	due    time.Time
	direct bypass
}

func (s *slowness) avoids(relay *member, now time.Time) bool {
	return s.relay == relay && s.elsewhere.lasts(now)
}

func (s *slowness) inSpell(now time.Time) bool {
	return s.excess > 0 && now.Sub(s.still) < leastPatience
}

// prolong keeps a spell from ending while no share is relayed, and so none can be too slow.
func (s *slowness) prolong(now time.Time) {
	if s.inSpell(now) {
		s.still = now
	}
}

// tooSlow counts a share. Shares go direct once the spell has outlasted the client's patience.
//
// A relay that serves its other owners promptly is not left at once. The next would most likely find the owner as slow, and have no connections to it.
func (s *slowness) tooSlow(relay *member, now time.Time, gap, patience time.Duration) {
	if !s.inSpell(now) {
		s.excess, s.due = 0, now.Add(patience)
	}
	if now.Sub(relay.relay.promptAt) >= gap || s.excess >= setbacksForgiven && !s.elsewhere.lasts(now) {
		s.relay = relay
		s.elsewhere.begin(now, gap)
	}
	if s.excess, s.still = s.excess+1, now; !now.Before(s.due) {
		s.direct.begin(now, firstDirectBypass)
	}
}

// noteSetback is told that a share has run out, or has had no answer. Only its first counts. It needs the lock of the share's call.
func (r *relays) noteSetback(p *part) {
	now, first := time.Now(), !p.via.setBack
	if p.via.setBack = true; first && now.Sub(p.via.sent) >= slowShare {
		r.mu.Lock()
		defer r.mu.Unlock()
		relay := r.memberAt(p.via.relay)
		if 2*p.call.prompt >= len(p.call.parts) {
			relay.relay.promptAt = now
		}
		r.memberAt(p.server).slowness.tooSlow(relay, now, r.gap(), r.patience())
	}
}

// noteApplied needs the lock of the share's call.
func (r *relays) noteApplied(p *part, now time.Time) {
	prompt := now.Sub(p.via.sent) < slowShare
	if prompt {
		p.call.prompt++
	}
	if p.via.inSpell && !p.via.setBack {
		r.mu.Lock()
		defer r.mu.Unlock()
		s := &r.memberAt(p.server).slowness
		if s.excess = max(s.excess-1, 0); prompt {
			r.memberAt(p.via.relay).relay.promptAt = now
		}
	}
}
