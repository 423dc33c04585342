package registry

// This file tells when a cluster may be a clone of whole machines, which Home cannot tell from the original.
//
// A clone of disks has to boot. So a master that has not rebooted knows that its cluster is no clone, and vouches for
// those that have. If none is left to do so, the files that the bucket had until then are kept for a time: see Hold.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// Hold keeps the bucket's older files, which the original of a clone would need. It keeps none unless time is left.
type Hold struct {
	Through ids.Incarnation // The last that may have written before the masters booted.
	Left    time.Duration   // Of the time for which a master leads.
	Passed  time.Duration   // Of all holds so far.
}

// Due lists files that were garbage under a hold. They wait for the end of that one alone: an original
// from which the cluster is cloned at a later boot has them for garbage too.
type Due struct {
	At    time.Duration                // The Hold.Passed from which they may go.
	Files map[ids.Incarnation][]uint64 // By their writers, the Seqs in order.
}

// Has reports whether a file is listed.
func (d Due) Has(f ids.File) bool {
	_, found := slices.BinarySearch(d.Files[f.Writer], f.Seq)
	return found
}

// duePartFiles keeps a duePart within 200 KB. A writer's Seqs lie close together, so it usually has a tenth of that.
const duePartFiles = 8192

// duePart is some of a Due's files of one writer. It holds by itself, so a list need not be stored at one stroke.
type duePart struct {
	At     time.Duration
	Writer ids.Incarnation
	Steps  []uint64 // From zero to the first Seq, and on to each next.
}

// Due returns the latest list, or an empty one.
func (r *Registry) Due(ctx context.Context) (Due, error) {
	parts, err := list[duePart](ctx, r, keyspace.DuePrefix)
	due := Due{Files: map[ids.Incarnation][]uint64{}}
	for _, part := range parts {
		due.At = max(due.At, part.At)
		seq := uint64(0)
		for _, step := range part.Steps {
			seq += step
			due.Files[part.Writer] = append(due.Files[part.Writer], seq)
		}
	}
	for _, seqs := range due.Files {
		slices.Sort(seqs)
	}
	if err == nil && len(parts) == 0 {
		due, _, err = get[Due](ctx, r, keyspace.DueKey)
	}
	return due, err
}

// SetDue replaces the list. If it fails, some of the new one may stand.
func (r *Registry) SetDue(ctx context.Context, due Due) error {
	if _, err := r.kv.Txn(ctx, nil, kv.Op{Key: keyspace.DueKey}, kv.Op{Key: keyspace.DuePrefix, Prefix: true}); err != nil {
		return err
	}
	var puts []kv.Op
	for writer, all := range due.Files {
		for seqs := range slices.Chunk(all, duePartFiles) {
			steps := slices.Clone(seqs)
			for i := 1; i < len(seqs); i++ {
				steps[i] -= seqs[i-1]
			}
			puts = append(puts, put(fmt.Sprint(keyspace.DuePrefix, len(puts)), duePart{due.At, writer, steps}))
		}
	}
	for some := range slices.Chunk(puts, kv.MaxBytes/(200<<10)) {
		if _, err := r.kv.Txn(ctx, nil, some...); err != nil {
			return err
		}
	}
	return nil
}

// Boot is one run of a master's machine.
type Boot struct {
	Master, ID string
	Embedded   bool // The masters embed etcd, so they cannot all restart without beginning a timeline.
}

type boots struct {
	// Known and New have, by a master's name, the boot of its machine. Nobody has vouched for the new ones.
	Known, New map[string]string
	Timeline   timeline.ID // The last in which a known boot ran.
	Hold       Hold        `json:",omitzero"`
}

// NoteBoot records the boot in which a master runs. If that is known, it vouches for the other masters' boots.
func (r *Registry) NoteBoot(ctx context.Context, boot Boot) (_ Hold, known bool, _ error) {
	_, marked, err := get[Mark](ctx, r, keyspace.MarkKey)
	if err != nil {
		return Hold{}, false, err
	}
	b, err := r.changeBoots(ctx, func(b *boots, now Identity, _ kv.Revision) {
		if b.knows(boot) || marked == 0 { // Without a mark, the cluster has yet to use its bucket.
			b.accept(boot, now)
		} else {
			b.New[boot.Master] = boot.ID
		}
	})
	return b.Hold, err == nil && b.knows(boot), err
}

// HoldOlderFiles is for a leader whose boot has been noted, and that nobody has vouched for. The boot is then known.
func (r *Registry) HoldOlderFiles(ctx context.Context, boot Boot, length time.Duration) (Hold, error) {
	b, err := r.changeBoots(ctx, func(b *boots, now Identity, noted kv.Revision) {
		if boot.Embedded && b.Timeline != now.Current { // This leaves out servers that were quicker to start than the masters.
			noted = kv.Revision(now.Began())
		}
		if !b.knows(boot) {
			b.Hold.Through, b.Hold.Left = max(ids.Incarnation(r.idAt(noted)), b.Hold.Through), length
		}
		b.accept(boot, now)
	})
	return b.Hold, err
}

// EndHold records a person's word that the cluster is no clone.
func (r *Registry) EndHold(ctx context.Context, boot Boot) error {
	_, err := r.changeBoots(ctx, func(b *boots, now Identity, _ kv.Revision) {
		b.Hold.shorten(b.Hold.Left)
		b.accept(boot, now)
	})
	return err
}

// ShortenHold counts the time that has passed since the hold was seen, unless it has changed meanwhile. So no time counts twice.
func (r *Registry) ShortenHold(ctx context.Context, seen Hold, passed time.Duration) (Hold, error) {
	b, err := r.changeBoots(ctx, func(b *boots, _ Identity, _ kv.Revision) {
		if b.Hold == seen {
			b.Hold.shorten(min(passed, seen.Left))
		}
	})
	return b.Hold, err
}

func (h *Hold) shorten(by time.Duration) { h.Left, h.Passed = h.Left-by, h.Passed+by }

func (b *boots) knows(boot Boot) bool { return b.Known[boot.Master] == boot.ID }

func (b *boots) accept(boot Boot, now Identity) {
	maps.Copy(b.Known, b.New)
	clear(b.New)
	b.Known[boot.Master], b.Timeline = boot.ID, now.Current
}

// changeBoots writes only if there is a change. It tells change when the record was last written.
func (r *Registry) changeBoots(ctx context.Context, change func(b *boots, now Identity, written kv.Revision)) (boots, error) {
	now, err := r.Identity(ctx)
	if err != nil {
		return boots{}, err
	}
	for {
		old, revision, err := get[boots](ctx, r, keyspace.BootsKey)
		if err != nil {
			return boots{}, err
		}
		b := boots{Known: map[string]string{}, New: map[string]string{}, Timeline: old.Timeline, Hold: old.Hold}
		maps.Copy(b.Known, old.Known)
		maps.Copy(b.New, old.New)
		change(&b, now, revision)
		if maps.Equal(b.Known, old.Known) && maps.Equal(b.New, old.New) && b.Timeline == old.Timeline && b.Hold == old.Hold {
			return b, nil
		}
		unchanged := []kv.Unchanged{now.Unchanged, {Key: keyspace.BootsKey, Revision: revision}}
		if revision, err = r.kv.Txn(ctx, unchanged, put(keyspace.BootsKey, b)); err != nil || revision != 0 {
			return b, err
		}
		if now, err = r.Identity(ctx); err != nil { // Another master was quicker.
			return boots{}, err
		}
	}
}
