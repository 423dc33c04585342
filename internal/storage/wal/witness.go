package wal

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A record that is on two disks leaves no trace if one of them undoes it and the other is away. So it waits for a third
// witness: the third copy, the registry, or those who tell the registry later: a storage node in another failure domain, or most masters.
// It goes without one only if they all fail, and no node runs outside the three domains of its segment.

const (
	// thirdCopyWait is how long the third copy has before a witness is called.
	thirdCopyWait = 10 * time.Millisecond
	// witnessHedge is how long each kind of witness has before the next is called too.
	witnessHedge = 50 * time.Millisecond
	// witnessTimeout is how long they all have. A log that then goes without leaves them alone for a progressPause.
	witnessTimeout = 250 * time.Millisecond
	// A log that may not go without gives them twice as long as its last search took, up to longestWitnessTimeout.
	// Otherwise a witness that is slow would never be heard.
	longestWitnessTimeout = 5 * time.Second
	// witnessNodes is how many storage nodes are asked at once to keep a note.
	witnessNodes = 2
	// A log calls at most every witnessPerStore for each storage node, up to longestWitnessPause: 600 servers beside 400 nodes
	// do so 2,400 times a second. Writes wait out that pause, some of them twice, and must not stall for a second.
	witnessPerStore     = progressPerStore / 10
	longestWitnessPause = 250 * time.Millisecond
)

func (l *link) onTwo() int64 { return l.quorum(func(r *replica) int64 { return r.synced }) }

// witnessed returns how many bytes of a segment may be acknowledged. It needs w.mu.
func (w *Writer) witnessed(l *link) int64 {
	onTwo, safe := l.onTwo(), max(l.toldBytes, l.durableBytes)
	if w.unwitnessed {
		return onTwo
	}
	if len(l.replicas) == registry.Copies {
		safe = max(safe, min(l.replicas[0].synced, l.replicas[1].synced, l.replicas[2].synced))
	}
	if safe < onTwo {
		w.lagging.Raise()
	}
	return min(safe, onTwo)
}

// callWitness finds a witness for the records that the third copy lacks.
func (w *Writer) callWitness() {
	var nodesFirstUntil time.Time // A registry that has been slow is spared for a while.
	patience := witnessTimeout
	for called := (time.Time{}); ; {
		select {
		case <-w.lagging:
		case <-w.ctx.Done():
			return
		}
		wait := min(witnessPerStore*time.Duration(len(w.config.Files.View().Nodes)), longestWitnessPause) - time.Since(called)
		w.mu.Lock()
		goal := w.Last()
		if w.least(func(l *link) int64 { return int64(l.count((*replica).responsive)) }) == registry.Copies {
			wait = max(wait, thirdCopyWait)
		}
		w.mu.Unlock()
		if backoff.Sleep(w.ctx, wait) != nil {
			return
		}
		if w.synced() >= goal {
			continue
		}
		called = time.Now()
		nodesFirst := called.Before(nodesFirstUntil)
		w.mu.Lock()
		open := slices.Clone(w.open)
		w.mu.Unlock()
		verdicts := make([]verdict, len(open))
		parallel.Each(len(open), open, func(i int, l *link) { verdicts[i] = w.findWitness(l, nodesFirst, patience) })
		patience = min(max(2*time.Since(called), witnessTimeout), longestWitnessTimeout)
		switch slices.Max(verdicts) {
		case seen:
		case seenByNode:
			if !nodesFirst {
				nodesFirstUntil = time.Now().Add(w.progressPause())
			}
		case noneToBeHad:
			w.setUnwitnessed(true)
			_ = backoff.Sleep(w.ctx, w.progressPause())
		case notYet:
			_ = backoff.Sleep(w.ctx, thirdCopyWait)
		}
		w.setUnwitnessed(false)
	}
}

// verdict is how a search for a witness has ended. Of two segments', the higher counts.
type verdict int

const (
	seen verdict = iota
	seenByNode
	noneToBeHad
	notYet // The records go on waiting.
)

// findWitness asks the registry, and storage nodes if that fails or is slow; or the other way round.
func (w *Writer) findWitness(l *link, nodesFirst bool, patience time.Duration) verdict {
	w.mu.Lock()
	seg, now := l.progress()
	onTwo, safe := l.onTwo(), w.witnessed(l)
	var have, live []*files.Node
	for _, r := range l.replicas {
		if r.synced >= onTwo {
			have = append(have, r.node)
		} else if r.live() {
			live = append(live, r.node)
		}
	}
	w.mu.Unlock()
	if safe == onTwo {
		return seen
	}
	keepers, spares, relays, failed := chooseWitnesses(w.config.Files.View(), seg, have, live)
	if failed == noneToBeHad {
		patience = witnessTimeout
	}
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()

	type answer struct {
		by  verdict
		err error
	}
	answers, asked := make(chan answer, 2+len(keepers)+len(spares)+len(relays)), 0
	ask := func(by verdict, call func() error) {
		asked++
		w.running.Go(func() { answers <- answer{by, call()} })
	}
	askNodes := func(nodes []*files.Node, keep bool) {
		for _, n := range nodes {
			request := &storerpc.WitnessRequest{To: n.To, Name: storefmt.Segment(seg.File, seg.Lane), Synced: now.Synced, Keep: keep}
			ask(seenByNode, func() error { return w.tell(ctx, n.Addr, request) })
		}
	}
	askMasters := func(when bool) {
		if when && failed == noneToBeHad && w.config.Masters != nil {
			ask(seenByNode, func() error { return w.tellMasters(ctx, seg, now) })
		}
	}
	turns := []func(){
		func() { ask(seen, func() error { return w.config.Registry.Witness(ctx, seg, now) }) },
		func() { askNodes(keepers, true); askNodes(relays, false); askMasters(len(keepers) == 0) },
		func() { askNodes(spares, true); askMasters(len(keepers) > 0) },
	}
	if nodesFirst {
		turns[0], turns[1] = turns[1], turns[0]
	}
	hedge := time.NewTicker(witnessHedge)
	defer hedge.Stop()
	for due := true; ; {
		for ; len(turns) > 0 && (due || asked == 0); turns, due = turns[1:], false {
			turns[0]()
			hedge.Reset(witnessHedge)
		}
		if asked == 0 {
			return failed
		}
		select {
		case <-hedge.C:
			due = true
		case <-ctx.Done():
			return failed
		case a := <-answers:
			if asked--; errs.Is(a.err, errs.Fenced) {
				w.giveUp(a.err)
				return notYet
			} else if a.err == nil {
				w.mu.Lock()
				defer w.mu.Unlock()
				l.toldBytes = onTwo
				w.acknowledge()
				return a.by
			}
		}
	}
}

func (w *Writer) tell(ctx context.Context, addr string, request *storerpc.WitnessRequest) error {
	_, err := storerpc.Witness.Call(ctx, w.config.Files.Pool(), addr, request)
	return err
}

// tellMasters succeeds once most masters keep a note, which needs no leader. A seal needs most of them too, and so one that has it.
func (w *Writer) tellMasters(ctx context.Context, seg Segment, now registry.Progress) error {
	masters := w.config.Masters.All()
	request := &storerpc.WitnessRequest{Name: storefmt.Segment(seg.File, seg.Lane), Synced: now.Synced, Keep: true}
	answers := make(chan error, len(masters))
	for _, m := range masters {
		w.running.Go(func() { answers <- w.tell(ctx, m.Addr, request) })
	}
	noted := 0
	for range masters {
		if <-answers == nil {
			noted++
		}
		if noted > len(masters)/2 {
			return nil
		}
	}
	return errs.New(errs.Unreachable, "only %d of %d masters have kept a note", noted, len(masters))
}

func inDomainOf(nodes []*files.Node, n *files.Node) bool {
	return slices.ContainsFunc(nodes, func(other *files.Node) bool { return other != nil && other.Domain == n.Domain })
}

func holds(seg Segment, n *files.Node) bool {
	return slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Name == n.Name })
}

// candidates returns the nodes that could keep notes, in random order: those outside the holders' domains, and those within.
func candidates(view *files.View, holders []*files.Node, unfit func(*files.Node) bool) (outside, beside []*files.Node) {
	for _, n := range view.Nodes {
		switch {
		case !n.Witnesses || n.Away() > 0 || unfit(n):
		case inDomainOf(holders, n):
			beside = append(beside, n) // It may well fail with the third copy.
		default:
			outside = append(outside, n)
		}
	}
	for _, nodes := range [][]*files.Node{outside, beside} {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	return outside, beside
}

// nameWitnesses chooses the nodes that a seal may have to wait for, so that it need not wait for all: two outside the holders'
// domains, or else one beside each holder.
func nameWitnesses(view *files.View, holders []*files.Node) (names [registry.Copies]string) {
	outside, beside := candidates(view, holders, func(n *files.Node) bool {
		return slices.ContainsFunc(holders, func(h *files.Node) bool { return h.Name == n.Name })
	})
	chosen := outside[:min(len(outside), witnessNodes)]
	for _, n := range beside {
		if len(outside) == 0 && !inDomainOf(chosen, n) {
			chosen = append(chosen, n)
		}
	}
	for i, n := range chosen {
		names[i] = n.Name
	}
	return names
}

// chooseWitnesses is for records that two nodes have, and that others may still be taking. Keepers are to note them on their own
// disks, and spares if those fail. Relays are to tell the registry, to which they may have a better way. failed is the verdict if nobody does.
func chooseWitnesses(view *files.View, seg Segment, have, taking []*files.Node) (keepers, spares, relays []*files.Node, failed verdict) {
	var holders []*files.Node
	for _, h := range seg.Holders {
		holders = append(holders, view.Node(h.Name))
	}
	outside, beside := candidates(view, holders, func(n *files.Node) bool { return inDomainOf(have, n) || slices.Contains(taking, n) })
	for _, n := range slices.Concat(outside, beside) {
		if slices.Contains(seg.Witnesses[:], n.Name) {
			keepers = append(keepers, n)
		} else if len(spares) < witnessNodes {
			spares = append(spares, n)
		}
	}
	if len(keepers) == 0 {
		keepers, spares = spares, nil
	}
	if len(outside) > 0 {
		return keepers, spares, nil, notYet
	}
	return keepers, spares, slices.DeleteFunc(have, func(n *files.Node) bool { return !n.Witnesses }), noneToBeHad
}

func (w *Writer) setUnwitnessed(unwitnessed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unwitnessed = unwitnessed
	w.acknowledge()
}
