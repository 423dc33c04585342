package erasure

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/master/offsitemgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// ListDrops answers wire.ListDrops.
func (e *Eraser) ListDrops(ctx context.Context, request *wire.ListDropsRequest) (*wire.ListDropsReply, error) {
	if err := schema.CheckTableName(request.Name); err != nil {
		return nil, err
	}
	if request.ForSite != "" {
		return e.listForSite(ctx, request)
	}
	records, err := e.Registry.Tables(ctx)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	all := slices.DeleteFunc(slices.Clone(records), func(t registry.Table) bool { return t.Stage != registry.Ready && t.Stage != registry.Kept })
	reply := new(wire.ListDropsReply)
	if i := slices.IndexFunc(all, func(t registry.Table) bool { return t.Name == request.Name }); i >= 0 {
		reply.Table, reply.WaitsFor = all[i].ID, e.waitsFor(all[i].ID)
	}
	reply.Drops, err = e.Drops.List(ctx, func(d *registry.Drop) bool {
		if d.Name != request.Name || d.ID == 0 && d.Forgotten == 0 {
			return false
		} else if request.Since != 0 {
			return !d.Recopy && (d.Ended == 0 || d.Ended >= request.Since)
		}
		return reply.Table == 0 || d.Table == reply.Table
	})
	switch {
	case err != nil:
		return nil, err
	case len(reply.Drops) == 0 && reply.Table == 0 && request.Since == 0:
		return nil, registry.NoTable(request.Name)
	case len(reply.Drops) == 0:
		return reply, nil
	}
	streams, err := e.streamsOf(ctx, request.Name)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	folders, err := e.Offsite.Holders(ctx)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	departures, err := e.Registry.Departures(ctx) // After the tables, since it is written before one goes.
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	copies := copiesOf(request.Name, all)
	departed := lastDeparture(request.Name, records, departures)
	for i := range folders {
		if takeInTables(&folders[i], request.Name, copies, all); folders[i].Since-offsitemgr.RoundTimeout.Microseconds() <= departed {
			folders[i].Since = 0
		}
	}
	reply.Holders = slices.Concat(copies, streams, lettersOf(request.Name, all, access.CallerOf(ctx)), folders)
	return reply, nil
}

// listForSite returns the drops that a new replica in another cluster is to have on record, as wire.AdvanceReplicaRequest takes them.
func (e *Eraser) listForSite(ctx context.Context, request *wire.ListDropsRequest) (*wire.ListDropsReply, error) {
	followed, err := e.Registry.Replica(ctx, request.Name)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	all, err := e.Drops.List(ctx, func(d *registry.Drop) bool {
		return d.Name == request.Name && (d.ID != 0 || d.Forgotten > 0) && !d.Recopy
	})
	reply := new(wire.ListDropsReply)
	for _, d := range all {
		if followed.Promoted != nil && followed.Source.Cluster == request.ForSite && d.Ended != 0 && d.Ended <= followed.Advanced {
			continue // It came from there.
		}
		reply.Drops = append(reply.Drops, wire.Drop{Rows: d.Rows, Forgotten: d.Forgotten, Began: d.Began, Complete: d.Complete})
	}
	return reply, err
}

// takeInTables has an off-site copy stand for all that some tables may hold, since its points have those too.
func takeInTables(folder *wire.Holder, name string, copies []wire.Holder, all []registry.Table) {
	for _, c := range copies {
		if c.Kind != wire.InTable {
			continue
		}
		if c.Name == name { // If the table itself was restored, it may have the rows of earlier ones.
			if !slices.ContainsFunc(all, func(t registry.Table) bool { return t.ID == c.Table && t.Origin != "" }) {
				continue
			}
			c.Since, c.SinceOf = folder.Since, c.Table
		}
		folder.Since = min(folder.Since, c.Since)
		if folder.SinceOf = cmp.Or(folder.SinceOf, c.SinceOf); c.SinceOf != 0 && c.SinceOf != folder.SinceOf {
			folder.Since = 0
		}
	}
}

// lastDeparture returns when the last table went that shared rows with the one of a name. It is zero if none has.
func lastDeparture(name string, records []registry.Table, departures []registry.Departure) (micros int64) {
	kin := kinOf(name, records)
	if slices.ContainsFunc(records, func(t registry.Table) bool { return kin[t.Name] && t.Stage == registry.Dropping && !t.IsBackup() }) {
		return math.MaxInt64
	}
	for _, d := range departures {
		if kin[d.Origin] {
			micros = max(micros, d.Latest)
		}
	}
	return micros
}

// copiesOf returns the tables and backups that share rows with a table by backups and restores, in either direction.
// Those that descend from it have its state of some time. Of the others that is not known, and they may have any of its rows.
func copiesOf(name string, all []registry.Table) (copies []wire.Holder) {
	found := map[string]bool{}
	add := func(t *registry.Table, since int64) wire.Holder {
		h := wire.Holder{Kind: wire.InTable, Name: t.Name, Table: t.ID, Since: since}
		if found[t.Name] = true; t.IsBackup() {
			h = wire.Holder{Kind: wire.InBackup, Name: t.Backup.Name, Since: since}
		}
		h.SinceOf = t.OfRestored
		copies = append(copies, h)
		return h
	}
	for sources := []wire.Holder{{Name: name, Since: math.MaxInt64}}; len(sources) > 0; sources = sources[1:] {
		for i := range all {
			if t := &all[i]; t.Backup != nil && t.Backup.Table == sources[0].Name && !found[t.Name] {
				if h := add(t, min(t.Backup.Started, sources[0].Since)); !t.IsBackup() {
					sources = append(sources, h)
				}
			}
		}
	}
	kin := kinOf(name, all)
	for i := range all {
		if t := &all[i]; kin[t.Name] && !found[t.Name] {
			add(t, 0)
		}
	}
	return copies
}

// kinOf returns the names that are linked with one by where their rows came from. Some may be of tables that have gone.
func kinOf(name string, all []registry.Table) map[string]bool {
	links := map[string][]string{}
	for _, t := range all {
		sources := []string{t.Origin}
		if t.Backup != nil {
			sources = append(sources, t.Backup.Table)
		}
		for _, source := range sources {
			if source != "" {
				links[t.Name], links[source] = append(links[t.Name], source), append(links[source], t.Name)
			}
		}
	}
	kin := map[string]bool{}
	for next := []string{name}; len(next) > 0; next = next[1:] {
		if !kin[next[0]] {
			kin[next[0]], next = true, append(next, links[next[0]]...)
		}
	}
	return kin
}

// roundSlack is for the changes between the last round and the adding of a generation, which that takes too.
const roundSlack = 30 * time.Second

func (e *Eraser) streamsOf(ctx context.Context, name string) ([]wire.Holder, error) {
	s, err := e.Registry.Stream(ctx, name)
	if err != nil || len(s.Generations) == 0 {
		return nil, err
	}
	since := min(int64(s.Generations[0].From), s.Generations[0].Added) - roundSlack.Microseconds()
	return []wire.Holder{{Kind: wire.InStream, Name: name, Since: since, Stream: s.ID}}, nil
}

// lettersOf returns the table's own table of dead letters.
// Nothing records where a bridge has been told to put them instead, so any other that looks like one counts, unless it is another table's own.
func lettersOf(name string, all []registry.Table, caller access.Caller) (letters []wire.Holder) {
	spokenFor := map[string]bool{}
	for _, t := range all {
		spokenFor[t.Name+schema.LettersSuffix] = true
	}
	for _, t := range all {
		looksSo := len(t.Families) == 1 && t.Families[0].Name == schema.LetterFamily && !t.IsBackup() && t.Name != name
		if t.Name == name+schema.LettersSuffix || looksSo && !spokenFor[t.Name] && caller.May(access.Any, t.Name) {
			letters = append(letters, wire.Holder{Kind: wire.InDeadLetters, Name: t.Name})
		}
	}
	return letters
}
