package client

// In a large cluster a writer gives a relay crowdTimeout, since by itself it cannot tell a busy one from one that has frozen.
// The deputy can: a question for its readings has it call every member, the relay too, once for all writers.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// suspectAfter is beyond a relay's wait for its owners, so a slow owner sends no writer to the deputy.
	suspectAfter = wire.RelayTimeout + 50*time.Millisecond
	// silentAfter is how long a relay then has to answer its deputy. The rest of a second is for asking the owners, and sending again.
	silentAfter = 450 * time.Millisecond
	// nextDeputyAfter is just beyond a deputy's own wait for a silent member.
	nextDeputyAfter = 130 * time.Millisecond
)

// suspicion is shared by the calls that a relay is late to answer.
type suspicion struct {
	calls     int           // Guarded by relays.mu.
	confirmed chan struct{} // Closed once the deputy has become the group's relay, and the fields below are set.
	deputy    *locate.Server
	members   []wire.Member // The deputy's readings.
}

// callRelay returns the relay's answer, or the deputy's if the relay has been found silent.
func (c *call) callRelay(request *wire.SharedWrite, crowded bool) (_ *wire.ShareOutcomes, byDeputy bool, _ error) {
	timeout := relayTimeout
	if crowded {
		timeout = crowdTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var watch *time.Timer
	var told chan wire.ShareOutcomes
	if crowded {
		told = make(chan wire.ShareOutcomes, 1)
		watch = time.AfterFunc(suspectAfter, func() {
			outcomes := c.outcomesIfSilent(ctx, request)
			if told <- outcomes; outcomes != nil {
				cancel()
			}
		})
	}
	answer, err := wire.RelayWrite.Call(ctx, c.queue.client.pool, c.queue.to.server.Addr, request)
	if watch != nil && !watch.Stop() {
		cancel()
		if outcomes := <-told; outcomes != nil && err != nil {
			return &outcomes, true, nil
		}
	}
	return answer, false, err
}

// outcomesIfSilent waits until the relay is found silent, and asks the deputy about the call's shares. It returns nil unless that
// lets some write go on. A relay that is only slow then answers for all its shares at once, where the deputy needs a call for each.
func (c *call) outcomesIfSilent(ctx context.Context, request *wire.SharedWrite) wire.ShareOutcomes {
	s := c.queue.client.relays.awaitSilence(ctx, c.queue.to.server)
	if s == nil || !c.holdsForSomeWrite(func(i int) bool { return reaches(s.members, c.parts[i].server.Addr) }) {
		return nil
	}
	outcomes := make(wire.ShareOutcomes, len(request.Shares))
	if c.queue.client.askDeputy(s.deputy, request, outcomes); !c.holdsForSomeWrite(func(i int) bool { return outcomes[i].Known() }) {
		return nil
	}
	return outcomes
}

// holdsForSomeWrite reports whether all the parts that some write has in the call pass a test.
func (c *call) holdsForSomeWrite(test func(part int) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	failed := map[*write]bool{}
	for i, p := range c.parts {
		if p != nil && !test(i) {
			failed[p.write] = true
		}
	}
	return slices.ContainsFunc(c.parts, func(p *part) bool { return p != nil && !failed[p.write] })
}

// awaitSilence returns when a relay has been found silent and replaced, or nil when ctx has ended.
func (r *relays) awaitSilence(ctx context.Context, relay *locate.Server) (confirmed *suspicion) {
	r.mu.Lock()
	s := r.suspicions[relay]
	if s == nil {
		if r.suspicions == nil {
			r.suspicions = map[*locate.Server]*suspicion{}
		}
		s = &suspicion{confirmed: make(chan struct{})}
		r.suspicions[relay] = s
		g, deputies := r.deputiesOf(relay)
		go r.examine(relay, s, g, deputies)
	}
	s.calls++
	r.mu.Unlock()
	select {
	case <-s.confirmed:
		confirmed = s
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.calls--; s.calls == 0 && r.suspicions[relay] == s {
		delete(r.suspicions, relay)
	}
	return confirmed
}

// examine asks the first of some deputies for its readings every silentAfter, while any call waits. The first question only has it call the relay.
// If it is late, the next is asked too. One that fails or is slow is not asked again. If all are, the calls have their whole time.
func (r *relays) examine(relay *locate.Server, s *suspicion, g *group, deputies []string) {
	askNext := sync.OnceFunc(func() { go r.examine(relay, s, g, deputies[1:]) })
	for first := true; len(deputies) > 0 && r.suspects(relay, s, false); first = false {
		began, late := time.Now(), time.AfterFunc(nextDeputyAfter, askNext)
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		members, err := wire.RelayReadings.Call(ctx, r.client.pool, deputies[0], &rpc.None{})
		cancel()
		if late.Stop(); err != nil || time.Since(began) > promptRead {
			askNext()
			return
		}
		if !first && !reaches(*members, relay.Addr) && r.install(g, deputies[0], *members) && r.suspects(relay, s, true) {
			s.deputy, s.members = r.client.directory.ServerAt(deputies[0]), *members
			close(s.confirmed)
			return
		}
		time.Sleep(silentAfter - time.Since(began))
	}
}

func reaches(members []wire.Member, addr string) bool {
	return slices.ContainsFunc(members, func(m wire.Member) bool { return m.Addr == addr && m.Reading.BootID != 0 })
}

// suspects reports whether a suspicion still stands. If it is confirmed, it stands no longer.
func (r *relays) suspects(relay *locate.Server, s *suspicion, confirmed bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	stands := r.suspicions[relay] == s
	if stands && confirmed {
		delete(r.suspicions, relay)
	}
	return stands
}

// deputiesOf returns a relay's group and the other candidates, beginning with the next, unless it has left. It needs r.mu.
func (r *relays) deputiesOf(relay *locate.Server) (*group, []string) {
	m := r.byServer[relay]
	if m == nil {
		return nil, nil
	}
	addrs := m.group.addrs[:min(candidates, len(m.group.addrs))]
	at := slices.Index(addrs, relay.Addr)
	return m.group, slices.Concat(addrs[at+1:], addrs[:max(at, 0)])
}
