package wal

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/files"
)

// If only two holders remember that a segment has begun, the registry may be on the same two disks, and go back with one of them.
// So other nodes must remember it too, and then object to masters who lack it.

// standInsEach bounds the nodes that are told of a roll beside each holder, and elsewhere.
const standInsEach = 3

// announceRoll has other nodes remember the stamp of a segment, which may be a log's first. Of the holders, the last is
// the one that does not. Writes go on meanwhile, if the old segment has its witnesses.
//
// It first asks the two segments' nodes, and then all that could stand in for them, also by way of the holders.
// It goes on without them only if too few run, or neither holder reaches their disks. Otherwise the writer gives up in the end.
func (w *Writer) announceRoll(old, next *activeSegment, holders []*files.Node, stamp timeline.Position) {
	pair := holders[:leftOut]
	near := slices.DeleteFunc(slices.Clone(w.config.Files.View().Nodes), func(n *files.Node) bool {
		return !n.Answering() || among(pair, n) || !next.involves(n) && (old == nil || !old.involves(n))
	})
	began, retry := time.Now(), new(backoff.Backoff)
	if w.tellOfRoll(near, nil, holders, stamp, witnessTimeout) {
		return
	}
	for late := time.Duration(0); ; { // The attempts that do not count.
		standIns := standInWitnesses(w.config.Files.View(), holders)
		if !wouldCover(standIns, holders) {
			return
		}
		timeout := longestWitnessTimeout - w.owedFor(old, standIns, began)
		if timeout <= 0 {
			if timeout = longestWitnessTimeout; !wouldCover(w.inReach(standIns, pair), holders) {
				return
			}
		}
		if time.Since(began)-late >= cutOffAfter {
			w.giveUp(errs.New(errs.Unknown, "log %v is cut off from the storage nodes that could witness its roll", w.config.Log))
			return
		}
		nodes := append(slices.DeleteFunc(slices.Clone(near), func(n *files.Node) bool { return among(standIns, n) }), standIns...)
		if retry.Wait(w.ctx) != nil {
			return
		}
		asked, timeout := time.Now(), max(timeout, witnessTimeout)
		if w.tellOfRoll(nodes, pair, holders, stamp, timeout) {
			return
		}
		late += time.Since(asked) - listenedFor(asked, timeout)
	}
}

// owedFor returns for how long all of some nodes have owed an answer: to the old segment, or else since they were first told of the roll.
func (w *Writer) owedFor(old *activeSegment, nodes []*files.Node, told time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	var owed []time.Duration
	if old != nil {
		for _, r := range old.replicas {
			if slices.Contains(nodes, r.node) && !r.appendOwed.IsZero() {
				owed = append(owed, time.Since(r.appendOwed))
			}
		}
	}
	if len(owed) < len(nodes) {
		return time.Since(told)
	}
	return max(slices.Min(owed), time.Since(told))
}

func among(nodes []*files.Node, n *files.Node) bool {
	return slices.ContainsFunc(nodes, func(other *files.Node) bool { return other.Name == n.Name })
}

// involves reports whether a node has a replica of the segment, or is named as its witness. The word of an
// unconfirmed folder does not count against masters, so such a witness is left out.
func (l *activeSegment) involves(n *files.Node) bool {
	return among(l.nodes(), n) || slices.Contains(l.record.Witnesses[:], n.Name) && !n.Unconfirmed()
}

// inReach leaves out the nodes that both of two others say they cannot reach, or whose disks they find hanging.
func (w *Writer) inReach(nodes, pair []*files.Node) (left []*files.Node) {
	for i, missed := range parallel.Map(len(nodes), nodes, func(n *files.Node) bool { return n.FailsProbesOf(w.ctx, pair) }) {
		if !missed {
			left = append(left, nodes[i])
		}
	}
	return left
}

// standInWitnesses picks some of the nodes that could remember a roll, though the last holder's whole domain is down.
// They need not have sound notes.
func standInWitnesses(view *files.View, holders []*files.Node) (standIns []*files.Node) {
	fit, chosen := runningMembers(view, func(n *files.Node) bool { return !n.Unconfirmed() }), map[int]int{}
	for _, i := range rand.Perm(len(view.Nodes)) {
		n := view.Nodes[i]
		if beside := besideWhich(holders, n); fit[n] && !among(holders, n) && beside != leftOut && chosen[beside] < standInsEach {
			standIns = append(standIns, n)
			chosen[beside]++
		}
	}
	return standIns
}

// tellOfRoll calls some nodes, directly and through each of some others. It reports whether enough have remembered a stamp in time.
// The rest hear of it from the registry.
func (w *Writer) tellOfRoll(nodes, through, holders []*files.Node, stamp timeline.Position, timeout time.Duration) bool {
	ways := append([]*files.Node{nil}, through...)
	answers := make(chan *files.Node, len(nodes)*len(ways))
	for _, via := range ways {
		for _, n := range nodes {
			w.running.Go(func() {
				ctx, cancel := context.WithTimeout(w.ctx, timeout)
				defer cancel()
				if n.RememberVia(rpc.Rare(ctx), via, stamp) != nil {
					n = nil
				}
				answers <- n
			})
		}
	}
	var told []*files.Node
	for range cap(answers) {
		if n := <-answers; n != nil {
			if told = append(told, n); wouldCover(told, holders) {
				return true
			}
		}
	}
	return false
}

// wouldCover is enough, for some nodes and the records of two holders. The one that is left out comes last.
func wouldCover(nodes, holders []*files.Node) bool {
	witnesses := make([]*witness, len(nodes))
	for i, n := range nodes {
		witnesses[i] = &witness{beside: besideWhich(holders, n)}
	}
	return enough(witnesses, leftOut, func(*witness) bool { return true })
}
