package client

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// relayTimeout is how long a relay may be silent before its owners are asked. The rest of a second is for that, and for sending again.
	relayTimeout = wire.RelayTimeout + 200*time.Millisecond
	// crowdTimeout is that for parts that keep to the relays. To give up on one that is only busy costs it a new connection, and its owners a question each.
	crowdTimeout = 2 * time.Second
	// askRelayFor is how long they then ask a relay about unknown shares. That is over before the owners forget them.
	askRelayFor = 3 * time.Second
	// inquiries is how often an owner is asked about a share, while it gives no answer.
	inquiries = 3
	// deputyTimeout bounds the question to another relay about the shares of one that has failed.
	deputyTimeout = wire.OutcomesTimeout + 100*time.Millisecond
	// relayAttempts is how often in a row an entry is given to a relay, before it goes direct.
	relayAttempts = 3
)

// errNotRelayed is the outcome of a share that was not applied, and never will be. No caller sees it: the entries go direct at once.
var errNotRelayed error = errs.New(errs.Busy, "the write was not relayed")

// errRelayAgain is errNotRelayed for a share whose relay has failed, or whose owner has had new tablets since its clock sample.
// That befalls every writer at once. So the entries try a relay again, or each writer would connect to each server.
var errRelayAgain error = errs.New(errs.Busy, "the write was not relayed this time")

// errRelayLater is the refusal of a very wide write's part that has no relay yet: see veryWide.
var errRelayLater error = errs.New(errs.Busy, "not sent, because no relay has answered yet")

// via is the way of a part that goes through a relay, as one share.
type via struct {
	relay    *locate.Server // Nil if the part goes direct.
	soon     bool           // It has none, but one may soon be found.
	heard    *late.Heard
	sender   uint64
	relaying *late.Relaying
	validity late.ShareValidity
	insists  bool // It would rather wait for a relay than go direct.
	crowded  bool // The cluster is large.
	detour   bool // It goes direct by leave of relays.detours.
	lost     bool // The relay has failed the call.
	replaced bool // Its deputy has found it silent, and is ready in its place.
}

// chooseRelays gives a relay and terms to the small parts of a wide write, as far as it can. It returns how many have one.
func (w *write) chooseRelays() (relayed int) {
	relays := &w.table.client.relays
	isWide := func(parts []*part) bool { return w.wide || max(len(parts), w.options.Width) >= relays.width }
	if w.options.Separate || !isWide(w.cutParts) {
		return 0
	}
	w.small = w.small[:0]
	for _, p := range w.cutParts {
		if !p.direct && p.bytes < maxShareBytes {
			w.small = append(w.small, p)
		}
	}
	if len(w.small) == 0 || !isWide(w.small) {
		return 0
	}
	if w.wide = true; w.insistsUntil.IsZero() && max(len(w.small), w.options.Width) >= veryWide*relays.width {
		w.insistsUntil = time.Now().Add(relayWait)
	}
	relays.choose(w.ctx, w.small)
	w.noteCrowd()
	insists := time.Now().Before(w.insistsUntil)
	for _, p := range w.small {
		p.via.insists = insists
	}
	w.small = slices.DeleteFunc(w.small, func(p *part) bool { return p.via.relay == nil })
	relaying, err := w.beginRelaying(w.small)
	for _, p := range w.small {
		if err != nil { // The direct attempt will meet it too.
			p.via = via{}
			continue
		}
		if w.caller != nil {
			p.via.sender = w.caller.id
		}
		p.via.relaying, p.via.validity = relaying, relaying.ValidityFor(p.via.sender, p.via.heard)
		relayed++
	}
	return relayed
}

// beginRelaying is behalf.of and call.begin for the parts of one write.
func (w *write) beginRelaying(parts []*part) (*late.Relaying, error) {
	var read, wanted time.Time
	if w.caller != nil {
		for _, p := range parts {
			if at := p.via.heard.At(); at.After(read) {
				read = at
			}
		}
		var err error
		if wanted, err = (callerSet{w.caller}).waitedSince(read); err != nil {
			return nil, err
		}
	}
	relaying, err := late.BeginRelaying(w.ctx)
	if w.caller != nil {
		relaying.Wanted = wanted
	}
	if err == nil {
		err = w.ctx.Err()
	}
	return &relaying, err
}

// runRelayed makes a call to a relay, and returns its parts to their writes. The call belongs to none of those, and is short.
func (c *call) runRelayed() {
	client, relay := c.queue.client, c.queue.to.server
	r := requests.Get().(*request)
	defer requests.Put(r)
	r.encode(c.parts)
	r.shares, r.owners, r.sums = r.shares[:0], r.owners[:0], r.sums[:0]
	for _, p := range c.parts {
		r.owners = append(r.owners, p.server)
		r.shares = append(r.shares, wire.Share{ShareValidity: p.via.validity, Entries: len(p.entries), Milliseconds: p.milliseconds})
		for _, e := range p.entries {
			r.summer.Add(block.Span{Block: p.write.cells, From: e.from, To: e.to})
		}
		r.sums = append(r.sums, r.summer.Sum(r.message.Table, p.via.validity.Name))
	}
	crowded := slices.ContainsFunc(c.parts, (*part).keepsToRelays)
	c.mu.Unlock()

	client.directory.KeepUp(relay.Addr)
	request := wire.SharedWrite{Table: r.message.Table, Cells: r.message.Cells, Entries: r.message.Entries, Shares: r.shares, Sums: r.sums}
	outcomes, byDeputy, err := c.callRelay(&request, crowded)
	busy := errs.Is(err, errs.Busy) // Such as for the token's limit, which holds at the deputy too.
	failed := !busy && (err != nil || len(*outcomes) != len(r.shares))
	if failed {
		outcomes = new(slices.Repeat(wire.ShareOutcomes{{Refused: err != nil && errs.KindOf(err).Refused()}}, len(r.shares)))
		if deputy := client.relays.replace(relay, r.owners[0]); deputy != nil && !(*outcomes)[0].Refused {
			client.askDeputy(deputy, &request, *outcomes)
		}
	}
	c.queue.ended(c, nil)

	var open []int
	c.mu.Lock()
	for i, p := range c.parts {
		if p == nil {
			continue
		}
		if busy {
			c.parts[i] = nil
			p.turnAway(err)
			continue
		}
		outcome := (*outcomes)[i]
		if p.via.lost, p.via.replaced = failed || byDeputy, byDeputy; outcome.Logged.Position == 0 {
			client.relays.blame(p, outcome)
		}
		if outcome.Known() || !crowded {
			c.endShare(i, outcome)
		} else {
			open = append(open, i)
		}
	}
	if c.mu.Unlock(); len(open) > 0 {
		c.inquireThroughRelay(r, open)
	}
}

// endShare acts on all that a relay will tell of a share, unless its write has given it up. It needs c.mu.
func (c *call) endShare(i int, outcome wire.ShareOutcome) {
	p := c.parts[i]
	if c.parts[i] = nil; p != nil && outcome.Known() {
		c.queue.client.conclude(p, outcome)
	} else if p != nil {
		go c.queue.client.inquire(p)
	}
}

// inquireThroughRelay asks a relay about some of the call's shares. If several are open, as in a crowd, it does so less and less often.
func (c *call) inquireThroughRelay(r *request, open []int) {
	client := c.queue.client
	for began := time.Now(); len(open) > 0; {
		time.Sleep(rand.N(retryEvery + min(time.Since(began), time.Duration(len(open)-1)*retryEvery)))
		client.relays.renew()
		var relay *locate.Server
		lost, listed := wire.SharedWrite{Table: r.message.Table}, make([]bool, len(open))
		for n, i := range open {
			var its *locate.Server
			its, listed[n] = client.relays.relayFor(r.owners[i])
			relay, lost.Shares = cmp.Or(relay, its), append(lost.Shares, r.shares[i])
		}
		outcomes, asked := make(wire.ShareOutcomes, len(open)), open
		if open = nil; relay != nil {
			client.askDeputy(relay, &lost, outcomes)
		}
		c.mu.Lock()
		for n, i := range asked {
			if outcomes[n].Known() || c.parts[i] == nil || !listed[n] || time.Since(began) >= askRelayFor {
				c.endShare(i, outcomes[n])
			} else {
				open = append(open, i)
			}
		}
		c.mu.Unlock()
	}
}

// turnAway returns a part for which its relay was too busy. A very wide write waits, and any other goes direct.
func (p *part) turnAway(busy error) {
	if !p.via.insists {
		busy = errNotRelayed
	}
	p.finish(nil, busy)
}

// askDeputy fills in what the owners tell another relay of a write's shares.
func (c *Client) askDeputy(deputy *locate.Server, lost *wire.SharedWrite, outcomes wire.ShareOutcomes) {
	ctx, cancel := context.WithTimeout(context.Background(), deputyTimeout)
	defer cancel()
	told, err := wire.RelayOutcomes.Call(ctx, c.pool, deputy.Addr, &wire.SharedWrite{Table: lost.Table, Shares: lost.Shares})
	if err == nil && len(*told) == len(outcomes) {
		copy(outcomes, *told)
	}
}

// unreached reports whether a part that was not applied should wait for its relay to reach the owner again.
func (p *part) unreached(outcome wire.ShareOutcome) bool {
	return p.via.insists && !p.via.lost && outcome.AssignmentEpoch == 0
}

// conclude returns a relayed part whose outcome is known.
func (c *Client) conclude(p *part, outcome wire.ShareOutcome) {
	unheard := p.via.lost || p.unreached(outcome)
	switch {
	case outcome.Refused && p.keepsToRelays() && !p.via.replaced && (unheard || time.Until(p.via.relaying.Ends) < wire.RelayTimeout):
		p.finish(nil, errRelayLater) // Slowness may be all that refused it, and that uses up none of its relayAttempts.
	case outcome.Refused && (unheard || outcome.AssignmentEpoch > p.via.validity.AssignmentEpoch):
		p.finish(nil, errRelayAgain)
	case outcome.Refused:
		p.finish(nil, errNotRelayed)
	default:
		c.directory.Wrote(outcome.Logged)
		p.finish(nil, nil)
	}
}

// inquire asks the owner what became of a part that its relay could not answer for, and returns it.
func (c *Client) inquire(p *part) {
	w, addr := p.write, p.server.Addr
	request := wire.OutcomeRequest{Table: p.tablets.Table(), BootID: p.via.validity.BootID, Share: p.via.validity.Name}
	hopeless := c.judgeWrite(p.tablets, p.server, bytes.Clone(w.cells.Row(p.entries[0].from)))
	var pause backoff.Backoff
	for asked := 1; ; asked++ {
		outcome, err := watched(rpc.Rare(w.ctx), c, addr, wire.AskOutcome, &request, hopeless)
		switch {
		case err == nil && outcome.Known():
			c.conclude(p, *outcome)
		case err == nil:
			c.giveUp(p, errs.New(errs.Unknown, "%s cannot tell whether the write was stored", addr))
		case asked < inquiries && time.Since(p.via.relaying.Ends) < watchEvery && !errs.KindOf(err).Final() && pause.Wait(w.ctx) == nil:
			continue
		default:
			c.giveUp(p, errs.New(errs.Unknown, "no answer from %s: %w", addr, err))
		}
		return
	}
}

// giveUp returns a relayed part as unknown, once it can no longer land.
func (c *Client) giveUp(p *part, unknown error) {
	attempt := p.via.relaying.Attempt(c.senderTo(p.server.Addr), &p.via.validity)
	if attempt.Abandon(); p.keepsToRelays() {
		c.relays.abandoned(p)
	}
	c.outlast(p.write.ctx, p.server.Addr, attempt, unknown)
	p.finish(nil, unknown)
}

// abandonRelayed is abandon for a call to a relay. The answer nearly always comes sooner than all the
// owners could cancel their shares, so the part stays in the call until its attempt has run out.
func (c *call) abandonRelayed(p *part, reason error) {
	time.AfterFunc(time.Until(p.via.relaying.Ends), func() {
		c.mu.Lock()
		at := slices.Index(c.parts, p)
		if at >= 0 {
			c.parts[at] = nil
		}
		if c.mu.Unlock(); at >= 0 {
			c.queue.client.giveUp(p, errs.New(errs.Unknown, "no answer from %s: %w", p.server.Addr, reason))
		}
	})
}
