package wal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A record that is on two of three disks leaves no trace if one of them undoes it and the other is away. So it waits for the third
// copy, or for a witness: the storage nodes that its segment names. If the cluster has too few to name (see mustHaveWitness), the
// registry will do, or those who tell it later, though it may be on the same two disks. If they all fail, the record goes without.
//
// The record of a segment that leaves a node out says that both copies have everything, so no seal believes one while the other is away.
// But one may be back without its disk. So such a segment asks the nodes that it can name, of which any one will do, and nobody else.

const (
	// witnessHedge is how long each rank of witnesses has before the next is asked too, and the pause after a failure.
	witnessHedge = 50 * time.Millisecond
	// witnessTimeout is how long they all have. A log that then goes without leaves them alone for a progressPause.
	witnessTimeout = 250 * time.Millisecond
	// Each call has twice as long as the last took, from witnessTimeout up to longestWitnessTimeout.
	// Otherwise a witness that is slow would never be heard.
	longestWitnessTimeout = 5 * time.Second
	// A log tells the registry at most every registryPerStore for each storage node, up to longestRegistryPause:
	// 600 servers beside 400 nodes would do so 2,400 times a second.
	registryPerStore     = progressPerStore / 10
	longestRegistryPause = 250 * time.Millisecond
	// rareWitnessCalls is how many of a segment's calls to a named node leave no new connection open.
	// So a copy that lags for a moment does not add to the nodes that a server is connected to.
	rareWitnessCalls = 3
	// leftOut is the place of that node in a list that begins with a segment's two holders.
	leftOut = registry.Copies - 1
)

// rank is the order in which witnesses are turned to.
type rank int

const (
	namedNode   rank = iota // Syncs a note.
	theRegistry             // Through the writer's own connection. This and the next are only for records that may go without.
	lastResort              // A holder that tells the registry, or most masters.
)

// witness is one way to have an active segment's progress noted. It has at most one call in flight, which covers all that came before.
type witness struct {
	rank   rank
	name   string   // Of a namedNode.
	disk   string   // The same.
	beside int      // As from besideWhich, for a namedNode. Otherwise elsewhere.
	relay  *replica // Nil, or the holder that tells the registry.
	paced  bool     // Each call is a write to etcd.
	call   func(context.Context, registry.Progress) error

	// Guarded by Writer.mu.
	noted     int64         // It knows that two copies have so many bytes.
	askedAt   time.Time     // Zero unless a call is in flight.
	notBefore time.Time     // Of the next call.
	took      time.Duration // The last call.
	failed    bool          // The same.
}

// prompt reports whether the witness is worth waiting for.
func (wit *witness) prompt(now time.Time) bool {
	return !wit.failed && wit.took < witnessHedge && (wit.askedAt.IsZero() || now.Sub(wit.askedAt) < witnessHedge)
}

// appointWitnesses is for an active segment that has its replicas, and is not yet registered.
func (w *Writer) appointWitnesses(l *activeSegment) {
	l.record.OnlyNamed = true
	seg, holders := l.record, l.nodes()
	tell := func(ctx context.Context, n *files.Node, now registry.Progress, keep bool) error {
		request := &storerpc.WitnessRequest{To: n.To, Name: storefmt.Segment(seg.File, seg.Group), Synced: now.Synced, Keep: keep}
		_, err := storerpc.Witness.Call(ctx, w.config.Files.Pool(), n.Addr, request)
		return err
	}
	for i, n := range l.chooseWitnesses(w.config.Files.View(), l.placement.seed) {
		l.record.Witnesses[i] = n.Name
		l.record.WitnessFolders[i] = registry.WitnessFolder{Disk: n.Disk, Run: n.Run, Unconfirmed: n.Unconfirmed()}
		beside := elsewhere
		if !seg.LeavesOut() {
			beside = besideWhich(holders, n)
		}
		var calls atomic.Int64
		l.witnesses = append(l.witnesses, &witness{
			rank: namedNode, name: n.Name, disk: n.Disk, beside: beside,
			call: func(ctx context.Context, now registry.Progress) error {
				if calls.Add(1) <= rareWitnessCalls {
					ctx = rpc.Rare(ctx)
				}
				if restarted := w.config.Files.View().Node(n.Name); restarted != nil && restarted.Disk == n.Disk { // A seal looks on no other disk.
					return tell(ctx, restarted, now, true)
				}
				return tell(ctx, n, now, true)
			},
		})
	}
	if seg.LeavesOut() {
		return
	}
	l.witnesses = append(l.witnesses, &witness{
		rank: theRegistry, beside: elsewhere, paced: true,
		call: func(ctx context.Context, now registry.Progress) error {
			return w.config.Registry.Witness(ctx, seg, now)
		},
	})
	for i, r := range l.replicas {
		l.record.Masters = l.record.Masters || w.config.Masters != nil && !mustHaveWitness(l.witnesses, i)
		l.witnesses = append(l.witnesses, &witness{
			rank: lastResort, beside: elsewhere, paced: true, relay: r,
			call: func(ctx context.Context, now registry.Progress) error { return tell(ctx, r.node, now, false) },
		})
	}
	if l.record.Masters {
		l.witnesses = append(l.witnesses, &witness{
			rank: lastResort, beside: elsewhere,
			call: func(ctx context.Context, now registry.Progress) error { return w.tellMasters(ctx, seg, now) },
		})
	}
}

func holds(seg Segment, n *files.Node) bool {
	return slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Name == n.Name })
}

func (l *activeSegment) onTwo() int64 { return l.quorum(func(r *replica) int64 { return r.synced }) }

// witnessed returns how many bytes of a segment may be acknowledged, and finds a witness for the rest. It needs w.mu.
func (w *Writer) witnessed(l *activeSegment) int64 {
	onTwo := l.onTwo()
	if len(l.witnesses) == 0 {
		return onTwo
	}
	laggard, onAll, mustHave := leftOut, int64(0), false
	if len(l.replicas) == registry.Copies {
		laggard = slices.Index(l.replicas, slices.MinFunc(l.replicas, func(a, b *replica) int { return cmp.Compare(a.synced, b.synced) }))
		onAll, mustHave = l.replicas[laggard].synced, mustHaveWitness(l.witnesses, laggard)
	}
	safe := max(l.durableBytes, onAll, covered(l.witnesses, laggard, func(wit *witness) int64 {
		if mustHave && wit.rank != namedNode {
			return 0
		}
		return wit.noted
	}))
	if safe >= onTwo {
		return onTwo
	}
	now := time.Now()
	if safe >= l.awaited {
		l.awaited, l.awaitedSince = onTwo, now
	}
	if !mustHave && now.Sub(l.awaitedSince) >= witnessTimeout {
		l.awaited, l.unwitnessedUntil = 0, now.Add(w.progressPause())
	}
	if !mustHave && now.Before(l.unwitnessedUntil) {
		l.awaited = 0
		return onTwo
	}
	w.askWitnesses(l, laggard, mustHave, now)
	return safe
}

// askWitnesses calls those whose turn has come, and sets the alarm for the others.
func (w *Writer) askWitnesses(l *activeSegment, laggard int, mustHave bool, now time.Time) {
	wait := w.copyTimes.ThirdCopyWait() // The registry, which all logs share, is asked after twice that at the earliest.
	if laggard == len(l.replicas) || !l.replicas[laggard].live() || l.replicas[laggard].late(now) {
		wait = 0
	}
	var turns [lastResort + 1]time.Time
	if turns[namedNode] = l.awaitedSince.Add(wait); now.Before(turns[namedNode]) {
		w.wakeAt(turns[namedNode], now)
		return
	}
	hedge := func(after rank) time.Duration {
		if enough(l.witnesses, laggard, func(wit *witness) bool { return wit.rank == after && wit.prompt(now) }) {
			return witnessHedge
		}
		return 0
	}
	turns[theRegistry] = turns[namedNode].Add(max(wait, hedge(namedNode)))
	turns[lastResort] = turns[theRegistry].Add(hedge(theRegistry))
	for _, wit := range l.witnesses {
		switch turn := turns[wit.rank]; {
		case !wit.askedAt.IsZero(), wit.noted >= l.awaited, wit.rank != namedNode && mustHave, wit.relay != nil && wit.relay == l.replicas[laggard]:
		case now.Before(turn):
			w.wakeAt(turn, now)
		case now.Before(wit.notBefore):
			w.wakeAt(wit.notBefore, now)
		default:
			w.ask(l, wit, now)
		}
	}
	if !mustHave {
		w.wakeAt(l.awaitedSince.Add(witnessTimeout), now)
	}
}

// ask needs w.mu, and does not wait for the answer. A call is never cancelled because another witness was sooner.
func (w *Writer) ask(l *activeSegment, wit *witness, now time.Time) {
	_, progress := l.progress()
	onTwo, timeout := l.onTwo(), min(max(2*wit.took, witnessTimeout), longestWitnessTimeout)
	if wit.askedAt = now; wit.paced {
		wit.notBefore = now.Add(min(registryPerStore*time.Duration(len(w.config.Files.View().Nodes)), longestRegistryPause))
	}
	w.running.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, timeout)
		defer cancel()
		err := wit.call(ctx, progress)
		if errs.Is(err, errs.Fenced) {
			w.giveUp(err)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		wit.askedAt, wit.took, wit.failed = time.Time{}, time.Since(now), err != nil
		if err == nil {
			wit.noted = onTwo
		} else if again := now.Add(witnessHedge); again.After(wit.notBefore) {
			wit.notBefore = again
		}
		if w.ctx.Err() == nil {
			w.acknowledge()
		}
	})
}

// wakeAt has the held records and the open segments looked at again by some time. It needs w.mu.
func (w *Writer) wakeAt(at, now time.Time) {
	if w.alarmAt.IsZero() || at.Before(w.alarmAt) {
		w.alarmAt = at
		w.alarm.Reset(at.Sub(now))
	}
}

func (w *Writer) answerAlarm() {
	defer w.alarm.Stop()
	for {
		select {
		case <-w.alarm.C:
		case <-w.ctx.Done():
			return
		}
		w.mu.Lock()
		w.alarmAt = time.Time{}
		if now := time.Now(); now.Before(w.releaseAt) {
			w.wakeAt(w.releaseAt, now)
		} else if !w.releaseAt.IsZero() {
			w.release(now)
		}
		w.acknowledge()
		w.mu.Unlock()
	}
}

// silence spares a log the alarm for a witness that it has not needed. It needs w.mu.
func (w *Writer) silence() {
	if w.released == 0 && !w.alarmAt.Equal(w.releaseAt) {
		w.alarm.Stop()
		if w.alarmAt = (time.Time{}); !w.releaseAt.IsZero() {
			w.wakeAt(w.releaseAt, time.Now())
		}
	}
}

// tellMasters succeeds once most masters keep a note, which needs no leader. A seal asks most of them, and so one that has it.
func (w *Writer) tellMasters(ctx context.Context, seg Segment, now registry.Progress) error {
	request := &storerpc.WitnessRequest{Name: storefmt.Segment(seg.File, seg.Group), Synced: now.Synced, Keep: true}
	_, err := askMostMasters(w.config.Masters.All(), func(addr string) (*storerpc.WitnessReply, error) {
		return storerpc.Witness.Call(ctx, w.config.Files.Pool(), addr, request)
	}, func(reply *storerpc.WitnessReply) int { return reply.Masters })
	return err
}

// askMostMasters calls all that run, and returns once most have answered: of those, or of as many as an answer says there are.
func askMostMasters[Reply any](running []registry.Leader, call func(addr string) (*Reply, error), members func(*Reply) int) ([]*Reply, error) {
	type answer struct {
		reply *Reply
		err   error
	}
	answers := make(chan answer, len(running))
	for _, m := range running {
		go func() {
			reply, err := call(m.Addr)
			if err != nil {
				err = fmt.Errorf("%s: %w", m.Name, err)
			}
			answers <- answer{reply, err}
		}()
	}
	var replies []*Reply
	var failures string
	all := len(running)
	for range running {
		if a := <-answers; a.err == nil {
			replies, all = append(replies, a.reply), max(all, members(a.reply))
		} else {
			failures += fmt.Sprintf(" (%.300v)", a.err)
		}
		if len(replies) > all/2 {
			return replies, nil
		}
	}
	return nil, errs.New(errs.Unreachable, "only %d of %d masters have answered%s", len(replies), all, failures)
}
