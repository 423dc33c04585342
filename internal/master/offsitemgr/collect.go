package offsitemgr

// A cluster deletes only in its own folder. The order of the steps is the proof:
//
//  1. List the objects.
//  2. Survey the catalog. A listed file that no table or backup names will never be named again.
//  3. Take a point. Whatever a later point needs of the listed objects, this one needs too, or the survey has seen: a server
//     falls back only on what it published last, and needs ever less of its old log.
//  4. Store the rest of the list as garbage. Only earlier points can need it.
//  5. Once that point is older than the history, delete the earlier points, but for the daily ones.
//  6. Then list the earlier points that are left, and then the pins: see offsite.Folder.Pin.
//  7. Delete the garbage that none of those needs.
//
// No step rests on its master still leading, so one that is paused and replaced does no harm. Any failure ends the pass.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	day = 24 * time.Hour
	// maxCollectPause is how soon a pass that has failed is tried again, and a shorter history takes effect.
	maxCollectPause = 10 * time.Minute
)

// collectEvery is the time between two passes.
func collectEvery(s wire.OffsiteSettings) time.Duration { return min(max(s.History/2, minEvery), day) }

func (m *Manager) collectInBackground() {
	for backoff.Sleep(m.Ctx, minEvery) == nil {
		var last time.Time
		m.locked(func() { last = m.collected })
		record := m.lastRecord()
		if record.Running() && record.Last.Number != 0 && time.Since(last) >= min(collectEvery(record.Settings)/4, maxCollectPause) {
			m.Note("collecting in the off-site copy", m.collect(m.Ctx, record))
			m.locked(func() { m.collected = time.Now() })
		}
	}
}

// collect makes a pass, if one is due.
func (m *Manager) collect(ctx context.Context, record registry.Offsite) error {
	if held, err := m.Registry.DeletesHeld(ctx); held != "" || err != nil {
		return err
	}
	folder, err := offsite.Open(m.Files, record.URL)
	if err != nil {
		return err
	}
	lists, err := folder.GarbageLists(ctx)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(lists), func(l offsite.GarbageName) bool { return l.Generation != record.Generation })
	if len(own) > 0 && m.run()-own[len(own)-1].Run < collectEvery(record.Settings).Microseconds() {
		return nil
	}
	garbage, err := m.findGarbage(ctx, record, folder)
	if err != nil {
		return err
	}
	// This comes first, since the pin of a restore that came too late cannot be read through, and would stop every sweep.
	released := m.releaseOwnSources(ctx)
	settings := m.lastRecord().Settings // The search may have taken long.
	for _, list := range slices.Backward(own) {
		if m.run()-list.Run < settings.History.Microseconds() {
			continue
		}
		if err := m.sweep(ctx, folder, settings, list, garbage); err != nil {
			return err
		}
		if err := folder.Delete(ctx, names(lists[:slices.Index(lists, list)+1])); err != nil {
			return err
		}
		break
	}
	return released
}

// findGarbage is steps 1 to 4.
func (m *Manager) findGarbage(ctx context.Context, record registry.Offsite, folder offsite.Folder) (map[offsite.Object]bool, error) {
	unfinished, err := folder.Unfinished(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := folder.Objects(ctx)
	if err != nil {
		return nil, err
	}
	named := map[offsite.Object]bool{}
	err = m.Collector.Needed(ctx, func(f ids.File) {
		if !f.Volume.Offsite() { // A pin keeps the others.
			named[offsite.FileObject(f)] = true
		}
	}, func(ids.Incarnation) {})
	if err != nil {
		return nil, err
	}
	point, err := m.freshPoint(ctx, false)
	if err != nil {
		return nil, err
	}
	if point.generation != record.Generation {
		return nil, errRestarted
	}

	err = mark(ctx, folder, point.name.String(), func(o offsite.Object) { named[o] = true })
	if errs.Is(err, errs.Corrupt) {
		err = m.startAfresh(ctx, record, err)
	}
	if err != nil {
		return nil, err
	}

	for id, name := range unfinished {
		if o, ok := offsite.ParseObject(name); ok && (!named[o] || listed[o]) {
			if err := folder.Abort(ctx, name, id); err != nil {
				return nil, err
			}
		}
	}
	maps.DeleteFunc(listed, func(o offsite.Object, _ bool) bool { return named[o] })
	return listed, folder.WriteGarbage(ctx, offsite.GarbageName{Point: point.name.Number, Run: point.name.Run, Generation: point.generation}, listed)
}

// sweep is steps 5 to 7 for a list. It deletes only what is still garbage now.
func (m *Manager) sweep(ctx context.Context, folder offsite.Folder, s wire.OffsiteSettings, list offsite.GarbageName, garbage map[offsite.Object]bool) error {
	doomed, err := folder.Garbage(ctx, list)
	if errs.Is(err, errs.Corrupt) { // The next list has all that this one had.
		return nil
	} else if err != nil {
		return err
	}
	earlier, err := pointsBefore(ctx, folder, list.Point)
	if err != nil {
		return err
	}
	if err := folder.Delete(ctx, names(expired(earlier, m.run(), s))); err != nil {
		return err
	}
	if earlier, err = pointsBefore(ctx, folder, list.Point); err != nil {
		return err
	}
	pins, err := m.allPins(ctx, folder)
	if err != nil {
		return err
	}
	for _, kept := range append(names(earlier), pins...) {
		if err := mark(ctx, folder, kept, func(o offsite.Object) { delete(garbage, o) }); err != nil {
			return fmt.Errorf("nothing is deleted until %s can be read, or is deleted: %w", kept, err)
		}
	}
	if err := folder.MarkForUndatedPins(ctx, func(o offsite.Object) { delete(garbage, o) }); err != nil {
		return err
	}
	if _, err := m.newestOwn(ctx, folder); err != nil { // A clone may have been given the folder during the pass.
		return err
	}
	doomed = slices.DeleteFunc(doomed, func(o offsite.Object) bool { return !garbage[o] })
	return folder.Delete(ctx, names(doomed))
}

// allPins lists the pins, and fails if the listing lacks one that the cluster has made and not released.
func (m *Manager) allPins(ctx context.Context, folder offsite.Folder) ([]string, error) {
	sources, err := m.Registry.Sources(ctx)
	if err != nil {
		return nil, err
	}
	pins, err := folder.Pins(ctx)
	if err != nil {
		return nil, err
	}
	for _, s := range sources {
		if s.URL == folder.URL && s.Pinned && !s.Released && !slices.Contains(pins, s.Pin) {
			return nil, errs.New(errs.Corrupt, "nothing is deleted while %s does not list %s, which a restored table or its backup needs", folder.URL, s.Pin)
		}
	}
	return pins, nil
}

// pointsBefore returns those with lower numbers, oldest first.
func pointsBefore(ctx context.Context, folder offsite.Folder, number uint64) (found []offsite.PointName, _ error) {
	for name, err := range folder.Points(ctx) {
		if err != nil {
			return nil, err
		}
		if name.Number < number {
			found = append(found, name)
		}
	}
	slices.Reverse(found)
	return found, nil
}

// expired takes points that are past the history, oldest first, and leaves out the first of each day that is still kept.
func expired(points []offsite.PointName, run int64, s wire.OffsiteSettings) (found []offsite.PointName) {
	for i, p := range points {
		first := i == 0 || p.Run/day.Microseconds() != points[i-1].Run/day.Microseconds()
		if !first || run-p.Run >= int64(s.Daily)*day.Microseconds() {
			found = append(found, p)
		}
	}
	return found
}

// mark calls need, from one goroutine at a time, with every object in the folder that a point or a pin needs.
func mark(ctx context.Context, folder offsite.Folder, name string, need func(offsite.Object)) error {
	const partsAtOnce = 4
	point, err := folder.Point(ctx, name)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return parallel.Try(ctx, partsAtOnce, point.Parts, func(ctx context.Context, object offsite.Object) error {
		part, err := folder.Part(ctx, object)
		if err != nil {
			return err
		}
		tablets := make([]*offsite.Tablet, len(part.Tablets))
		mu.Lock()
		need(object)
		for _, chunk := range part.Log {
			need(chunk.Object)
		}
		for i := range tablets {
			tablets[i] = &part.Tablets[i]
			need(tablets[i].Row.Pack)
		}
		mu.Unlock()
		return folder.Rows(ctx, tablets, func(_ context.Context, _ []int, rows []catalog.Row) error {
			mu.Lock()
			defer mu.Unlock()
			for i := range rows {
				for f := range rows[i].Contents.Files() {
					if !f.Volume.Offsite() {
						need(offsite.FileObject(f))
					}
				}
			}
			return nil
		})
	})
}

func names[T fmt.Stringer](items []T) []string {
	list := make([]string, len(items))
	for i, item := range items {
		list[i] = item.String()
	}
	return list
}
