package tabletgroup

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
)

// A write can be held back twice: by admit, while the lane is short of memory, and by
// awaitThrottles, while one of its tablets is behind with merging.
const (
	// maxDelay is how long a write is kept waiting before it is refused instead.
	maxDelay = 400 * time.Millisecond
	// maxInFlightBytes bounds the writes that have been decoded but not answered.
	// A larger write goes alone.
	maxInFlightBytes = 64 << 20
	// maxDelayedBytes keeps throttled writes from filling the room that all share.
	maxDelayedBytes = maxInFlightBytes / 2
)

// admit waits until there is memory for a write, and refuses it if there is no disk.
func (l *Lane) admit(ctx context.Context, size int) (release func(), _ error) {
	if err := l.available(); err != nil {
		return nil, err
	}
	claimed, err := l.claimDisk(int64(size))
	if err != nil {
		return nil, err
	}
	weight := min(int64(size), maxInFlightBytes)
	release = func() {
		l.inFlight.Release(weight)
		l.releaseDisk(claimed)
	}
	if l.hasRoom() && l.inFlight.TryAcquire(weight) {
		return release, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxDelay)
	defer cancel()
	if l.awaitRoom(ctx) != nil || l.inFlight.Acquire(ctx, weight) != nil {
		l.releaseDisk(claimed)
		// With no delay named, clients try again by themselves. One slow flush is a
		// stall like any other, and no reason to make every caller handle a refusal.
		advice := "slow down, or add servers"
		if l.Creator.Refusal() != nil && !l.hasTiered() {
			advice = "the cluster's bucket is failing, and tern status says how"
		}
		return nil, errs.New(errs.Busy, "%s is taking writes faster than it can store them: %s", l.Owner.Name, advice)
	}
	return release, nil
}

// claimDisk refuses a write that the storage nodes have no room for, since the log cannot
// take it back. While room is ample it claims no bytes, and touches no shared counter.
func (l *Lane) claimDisk(size int64) (claimed int64, _ error) {
	var full *errs.Error
	switch room := l.Log.MaxWrite(); {
	case l.Vital:
		return 0, nil
	case l.Log.OutOfRoom():
		full = errs.New(errs.Busy, "the cluster's storage nodes are full: drop tables or rows, or add storage nodes")
	case room == 0:
		return 0, nil
	case size > room:
		full = errs.New(errs.Busy,
			"the cluster's storage nodes have room for a write of about %d bytes, not %d: drop tables or rows, or add storage nodes", room, size)
	case l.needsDisk(size, l.claimedDisk.Add(size)) > room:
		l.releaseDisk(size)
		l.refusedDisk.Store(size)
		l.flushDue.Raise()
		return 0, errs.New(errs.Busy, "the storage nodes are nearly full, and %s must store other writes first", l.Owner.Name)
	default:
		return size, nil
	}
	full.RetryAfter = time.Second
	return 0, full
}

// needsDisk returns the room that writes in flight and memtables need. A write that meets a roll of the log is stored twice.
func (l *Lane) needsDisk(size, claimed int64) int64 {
	if claimed > size || l.Log.MayRoll() {
		claimed += size
	}
	return claimed + unflushedFileBytes(l.Env.Memtables.Size())
}

// unflushedFileBytes bounds the files that memtables will make. Their log is no such bound: it has each
// client's batch compressed as a whole, and a file compresses each block alone.
func unflushedFileBytes(s memtable.Size) int64 { return min(s.Memory, s.Written) }

// shortOfDisk reports whether memtables of some size take half the room that the storage nodes have
// for writes, or the room that a refused write needs.
func (l *Lane) shortOfDisk(s memtable.Size) bool {
	room, unflushed, refused := l.Log.MaxWrite(), unflushedFileBytes(s), l.refusedDisk.Load()
	if refused > room || refused+unflushed <= room {
		l.refusedDisk.CompareAndSwap(refused, 0)
		refused = 0
	}
	return !l.Vital && room > 0 && (unflushed > room/2 || refused > 0)
}

func (l *Lane) releaseDisk(claimed int64) {
	if claimed != 0 {
		l.claimedDisk.Add(-claimed)
	}
}

func (l *Lane) hasRoom() bool { return l.charged() <= l.memtableLimit.Load() }

func (l *Lane) awaitRoom(ctx context.Context) error {
	for !l.hasRoom() {
		made := l.roomMade.Next()
		if l.hasRoom() {
			break
		}
		l.flushDue.Raise()
		select {
		case <-made:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// awaitThrottles keeps a record waiting as long as its tablets' throttles ask. It returns
// the refusals of those that would ask for too long.
func (l *Lane) awaitThrottles(ctx context.Context, rec *record) (refusals map[*held]error) {
	var longest time.Duration
	for _, p := range rec.parts {
		wait, admitted := maxDelay, !l.atWall(p.held)
		if throttle := p.throttle.Load(); admitted && throttle == nil {
			continue
		} else if admitted {
			wait, admitted = throttle.Admit(time.Now(), p.bytes, l.patience())
		}
		if admitted {
			longest = max(longest, wait)
			continue
		}
		if refusals == nil {
			refusals = map[*held]error{}
		}
		busy := errs.New(errs.Busy, "the tablet is being written faster than %s can merge its files: slow down", l.Owner.Name)
		busy.RetryAfter = max(wait, maxDelay/4)
		refusals[p.held] = busy
	}
	if size := int64(rec.cells.Size()); longest > 0 {
		l.delayed.Add(size)
		_ = backoff.Sleep(ctx, longest)
		l.delayed.Add(-size)
	}
	return refusals
}

// patience is how long a throttle may keep a write waiting. Were it always the same,
// writers would fall into step with the throttle, and the same ones always lose.
func (l *Lane) patience() time.Duration {
	if l.delayed.Load() > maxDelayedBytes {
		return 0
	}
	return maxDelay/4 + rand.N(maxDelay*3/4)
}

// adjustThrottle reports whether the tablet's writers are then being held back.
func (l *Lane) adjustThrottle(h *held, backlog backpressure.Backlog, tablets int, elapsed time.Duration) bool {
	var next *backpressure.Throttle
	if old, n := h.throttle.Load(), h.currentNeed(); l.advice.Load().Pushback && (old != nil || n.overdue() && !l.canMergeFaster(n)) {
		next = backpressure.Adjust(old, backpressure.Debt{
			Depth:      n.depth,
			Overdue:    n.overdue(),
			Buffered:   h.buffered(),
			FlushBytes: max(h.lastFlush.buffered.Load(), l.flushAbove()/int64(max(tablets, 1))),
			Backlog:    backlog,
			Written:    h.meter.Rates().BytesPerS,
		}, elapsed)
	}
	h.throttle.Store(next)
	return next != nil || l.atWall(h)
}

// canMergeFaster reports whether merging is only taking its time. The backlog is
// then no measure of how long a tablet would wait, were its need to grow pressing.
func (l *Lane) canMergeFaster(n *need) bool {
	return n.depth <= pressingDepth && int(l.merges.Load()) < l.Workers && !l.pacer.Limited()
}

// atWall reports whether a tablet is too deep to take any write.
func (l *Lane) atWall(h *held) bool {
	return h.merging.depth.Load() >= backpressure.MaxDepth && l.advice.Load().Pushback
}

// tooDeepToFlush bounds the files of a read. It allows one flush at the wall, so
// that a tablet there keeps no memory from the others, and no log from being trimmed.
func (l *Lane) tooDeepToFlush(h *held) bool {
	return l.atWall(h) && h.merging.depth.Load() > backpressure.MaxDepth
}
